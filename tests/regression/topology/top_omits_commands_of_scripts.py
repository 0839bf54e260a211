"""`top` "counts commands whose first argument is a key, also in scripts", and `spread_load` uses
its counts.

1. Read one key 500 times in each EVAL, without a pause. The control reads it 500 times in each
   MULTI block.
2. Meanwhile `keelkv cluster top --json` must list that key and its shard.
"""

import json
import threading

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    SetupError,
    poll_until,
    run_keelkv,
    run_main,
)

KNOWN_ISSUE = "top omits commands of scripts"
IS_SOAK = True
KEY = "hot"
READ_COUNT = 500
MIN_REQUEST_COUNT = 100


def read_key(connection):
    if not IS_CONTROL:
        return (
            connection.call(
                "EVAL",
                f"for i = 1, {READ_COUNT} do redis.call('GET', KEYS[1]) end return 1",
                1,
                KEY,
            )
            == 1
        )
    commands = [("MULTI",), *[("GET", KEY)] * READ_COUNT, ("EXEC",)]
    for command in commands:
        connection.send(*command)
    return [connection.receive() for _ in commands][-1] == ["value"] * READ_COUNT


def get_top(cluster):
    return json.loads(run_keelkv("cluster", "top", "--json", "--address", cluster.address).stdout)


def main():
    with Cluster(1, "--workers", 1) as cluster:
        connection = Connection(cluster.get_primary()["address"])
        connection.call("MSET", KEY, "value")
        results, is_done = [], threading.Event()

        def run_load():
            while not is_done.is_set():
                results.append(read_key(connection))

        thread = threading.Thread(target=run_load, daemon=True)
        thread.start()
        is_listed = poll_until(
            lambda: any(entry["key"] == KEY for entry in get_top(cluster)["keys"]), 15
        )
        top = get_top(cluster)
        is_done.set()
        thread.join()
        if not is_listed and results.count(True) < MIN_REQUEST_COUNT:
            raise SetupError(f"only {results.count(True)} of {len(results)} requests succeeded")
        return (
            bool(is_listed),
            (
                f"expected key {KEY!r} in top after {results.count(True) * READ_COUNT} reads; "
                f"top has keys {top['keys']} and shards {top['shards']}"
            ),
        )


run_main(main)
