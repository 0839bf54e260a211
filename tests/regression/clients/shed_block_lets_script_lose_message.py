"""A script behind a transaction that the primary refuses for overload commits without its message.

1. 48 connections overload the primary's worker with short read-only scripts.
2. A client of another site's address sends reads and `MULTI, INCR, EXEC`, and 0.1 s later a script
   that writes and publishes. The control's transaction has a `PING` after its `INCR`.
3. If the transaction gets CLUSTERDOWN, the script must either be refused or deliver its message.
"""

import collections
import contextlib
import threading
import time

from harness import encode_command
from regression.scenario import IS_CONTROL, Connection, ErrorReply, SetupError, run_main
from regression.support.cluster_helpers import SmallCluster, get_site, get_site_address

READ_REQUEST = encode_command("EVAL_RO", "local x = 0 for i = 1, 10000 do x = x + i end", 1, "key")
READ_COUNT = 500
PUBLISHING_SCRIPT = (
    "redis.call('SET', KEYS[1], 1) redis.call('PUBLISH', 'events', ARGV[1]) return 1"
)
ROUND_COUNT = 10


def overload_worker(address, stop_event):
    connection = Connection(address, 60)
    with contextlib.suppress(OSError):
        while not stop_event.is_set():
            connection.socket.sendall(READ_REQUEST * READ_COUNT)
            for _ in range(READ_COUNT):
                connection.stream.readline()


def main():
    with SmallCluster(1, site_delay_ms=20) as cluster:
        primary = cluster.get_primary()
        address = get_site_address(
            next(site for site in "abc" if site != get_site(primary["node"]))
        )
        subscriber, client = Connection(address, 3), Connection(address, 30)
        subscriber.call("SUBSCRIBE", "events")
        client.call("GET", "key")
        stop_event = threading.Event()
        for _ in range(48):
            arguments = (primary["address"], stop_event)
            threading.Thread(target=overload_worker, args=arguments, daemon=True).start()
        time.sleep(2)
        block = [("MULTI",), ("INCR", "key"), *[("PING",)] * IS_CONTROL, ("EXEC",)]
        applied_rounds, outcomes = set(), collections.Counter()
        for round_index in range(ROUND_COUNT):
            client.socket.sendall(
                READ_REQUEST * READ_COUNT + b"".join(encode_command(*c) for c in block)
            )
            time.sleep(0.1)
            client.send("EVAL", PUBLISHING_SCRIPT, 1, "result", round_index)
            *_, block_reply, script_reply = [
                client.receive() for _ in range(READ_COUNT + len(block) + 1)
            ]
            if isinstance(block_reply, ErrorReply) and "overloaded" in block_reply:
                outcomes[str(script_reply)[:40]] += 1
                if script_reply == 1:
                    applied_rounds.add(round_index)
        stop_event.set()
        if not outcomes:
            raise SetupError("no transaction was refused for overload")
        while isinstance(message := subscriber.receive(), list):
            applied_rounds.discard(int(message[2]))
        return (
            not applied_rounds,
            f"expected a message from each applied script; {len(applied_rounds)} have none."
            f" Replies of the scripts behind a refused transaction: {dict(outcomes)}",
        )


run_main(main)
