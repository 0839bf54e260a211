"""During slot moves clients see a short delay and then MOVED; CLUSTERDOWN comes only after
`write_timeout`.

1. A client writes random keys to the primary of the second shard. Reshard from 2 shards to 1.
2. During that, pause log-b1, the log node in the site of the source's primary, for 1.5 s. The
   control does not.
3. No write may be refused before `write_timeout` (1.5 s). Up to six reshardings.
"""

import collections
import random
import threading
import time

from regression.topology.deployment import Deployment
from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main


def main():
    with Deployment(2) as cluster:
        refusals = collections.Counter()

        def write_keys(address, is_finished):
            connection = Connection(address)
            while not is_finished.is_set():
                start_time = time.monotonic()
                reply = connection.call("SET", f"key:{random.randrange(10000)}", 1)
                if (
                    isinstance(reply, ErrorReply)
                    and not reply.startswith("MOVED")
                    and time.monotonic() - start_time < 1
                ):
                    refusals[reply] += 1
                time.sleep(0.001)

        for attempt in range(1, (2 if IS_CONTROL else 6) + 1):
            shard = cluster.get_cluster_status()["shards"][1]
            cluster.run_command("failover", "--shard", shard["id"], "--to", "data-b1")
            time.sleep(1)
            is_finished = threading.Event()
            writer = threading.Thread(
                target=write_keys, args=(cluster.get_primary(1)["address"], is_finished)
            )
            writer.start()
            cluster.run_command("reshard", "--shards", 1, "--timeout", 0, check=False)
            if not IS_CONTROL:
                cluster.run_local("pause", "log-b1")
            time.sleep(1.5)
            cluster.run_local("resume", "log-b1")
            cluster.run_command("reshard", "--shards", 1, "--timeout", 60)
            is_finished.set()
            writer.join()
            if refusals:
                break
            cluster.run_command("reshard", "--shards", 2, "--timeout", 60)
        return (
            not refusals,
            (
                f"expected only OK and MOVED; resharding {attempt} gave these at once:"
                f" {dict(refusals)}"
            ),
        )


run_main(main)
