"""A shard that has acknowledged its writes still serves after the loss of one data node.

1. max_memory is 128 MiB. Four clients call a script that deletes a lock and then sets a new key of
   10 KB, until
   they get OOM or the primary has three times max_memory. In the control, the script sets the key
first.
2. After 5 s, the primary's data node is killed.
3. Within 30 s, a GET of an acknowledged key must succeed.
"""

import concurrent.futures
import os
import time

from regression.support.limit_helpers import get_data_node_pids, require_reply, send_until_refused
from regression.scenario import IS_CONTROL, Cluster, Connection, Router, run_main


CALLS = ["redis.call('DEL', KEYS[2])", "redis.call('SET', KEYS[1], ARGV[1])"]
SCRIPT = " ".join(reversed(CALLS) if IS_CONTROL else CALLS)


def main():
    with Cluster(1, "--workers", 2, "--set", "data_nodes.max_memory=128MiB") as cluster:
        cluster.wait_until_healthy()
        pids, primary, addresses = (
            get_data_node_pids(cluster),
            cluster.get_primary(),
            cluster.get_addresses(),
        )
        require_reply(Connection(primary["address"]), "OK", "SET", "gold", 100)

        def write_keys(client_index):
            return send_until_refused(
                Connection(primary["address"], 30),
                lambda index: [
                    "EVAL",
                    SCRIPT,
                    2,
                    f"{{a}}:{client_index}:{index}",
                    "{a}:lock",
                    os.urandom(10_000),
                ],
                pids,
                384,
                50_000,
            )

        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            success_count = sum(pool.map(write_keys, range(4)))
        time.sleep(5)
        empty_count = sum(
            "stays empty" in problem["message"] for problem in cluster.get_status()["problems"]
        )
        cluster.run_local("kill", primary["node"])
        reply = Router(addresses[1:]).call("GET", "gold", deadline_s=30)
        return (
            reply == "100",
            (
                f"expected '100' from a new primary; got {reply!r} after 30 s"
                f" ({success_count} writes succeeded, and {empty_count} connected replicas had"
                " discarded their data)"
            ),
        )


run_main(main)
