"""A burst of overwrites takes the log disks' headroom, so no snapshot fits and writes never resume.

1. Log nodes have disks of 200 MiB and journals of 32 MiB. 4 shards hold 40 MiB in values of 250 KB.
2. 300 clients of the endpoints overwrite those keys with values of the same size, for 48 s or until
   no write has succeeded for 8 s. The control has 3 clients. The data never grows, and no fault
   occurs.
3. Within 40 s after the clients have stopped, every shard must accept a SET of one byte.
The overshoot depends on the speed of the log nodes, so the bug does not show in every run.
"""

import os
import random

from regression.scenario import IS_CONTROL, Cluster, Connection, poll_until, run_main
from regression.support.load_helpers import (
    MIB,
    SUCCESS,
    ClientPool,
    call_checked,
    encode_request,
    get_cluster_endpoints,
)

KNOWN_ISSUE = "overwrite burst fills log disks for good"
IS_RACE_DEPENDENT = True
IS_SOAK = True
VALUE_BYTES = 250_000
KEY_COUNT = 40 * MIB // VALUE_BYTES
CLIENT_COUNT = 3 if IS_CONTROL else 300
SHARD_KEYS = ["{b}small", "{c}small", "{d}small", "{a}small"]  # One key of each shard.


def send_burst(endpoints, value):
    pool = ClientPool()
    clients = [
        client
        for address in endpoints
        for client in pool.add_clients(
            address,
            "writes",
            CLIENT_COUNT // len(endpoints),
            lambda: encode_request("SET", f"key:{random.randrange(KEY_COUNT)}", value),
            depth=2,
        )
    ]
    pool.start_clients(clients)
    for _ in range(6):
        success_count = pool.outcomes["writes"][SUCCESS]
        pool.run_clients(8)
        if pool.outcomes["writes"][SUCCESS] == success_count:
            break
    pool.close_clients(clients)


def count_refusing_shards(connection):
    return sum(connection.call("SET", key, "1") != "OK" for key in SHARD_KEYS)


def main():
    with Cluster(
        4,
        "--workers",
        2,
        "--set",
        "log_nodes.max_disk_size=200MiB",
        "--set",
        "log.journal_size=32MiB",
    ) as cluster:
        cluster.wait_until_healthy()
        endpoints, value = get_cluster_endpoints(cluster), os.urandom(VALUE_BYTES)
        connection = Connection(endpoints[0], 30)
        for index in range(KEY_COUNT):
            call_checked(connection, "SET", f"key:{index}", value)
        send_burst(endpoints, value)
        if poll_until(lambda: count_refusing_shards(connection) == 0, 40):
            return True, "all shards accept writes after the burst"
        return (
            False,
            (
                "expected all shards to accept a SET within 40 s after the burst, but "
                f"{count_refusing_shards(connection)} of 4 refuse it; "
                f"DEL of one key gets {str(connection.call('DEL', 'key:0'))[:70]!r}"
            ),
        )


run_main(main)
