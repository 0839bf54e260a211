"""Status 200 of a log node's /ready means that all its members exist and vote.

1. Replace the disk of log-a1: kill it, erase its directory and start it. The control only restarts
   it.
2. Poll /ready, as the manual says for a rolling restart. At the first 200, /metrics must show 4
   voting logs:
   those of the 3 shards and of the system shard. Up to five times.
"""

import re
import threading
import time

from regression.topology.deployment import Deployment
from regression.scenario import IS_CONTROL, run_main


LOG_COUNT = 4


def main():
    with Deployment(3) as cluster:
        for attempt in range(1, 6):
            cluster.run_local("kill" if IS_CONTROL else "wipe", "log-a1")
            time.sleep(2)
            starter = threading.Thread(target=cluster.start_node, args=("log-a1",))
            starter.start()
            deadline, metrics = time.monotonic() + 20, None
            while metrics is None and time.monotonic() < deadline:
                try:
                    if cluster.fetch_http("log-a1", "/ready")[0] == 200:
                        metrics = cluster.fetch_http("log-a1", "/metrics")[1]
                except OSError:
                    time.sleep(0.002)
            starter.join()
            voting_count = len(
                re.findall(r"^keelkv_log_voting\{.*\} 1$", metrics or "", re.MULTILINE)
            )
            if voting_count < LOG_COUNT:
                break
            cluster.wait_until_healthy()
        return (
            voting_count == LOG_COUNT,
            (
                f"expected {LOG_COUNT} voting logs at the first 200 of /ready; start {attempt} had"
                f" {voting_count}"
            ),
        )


run_main(main)
