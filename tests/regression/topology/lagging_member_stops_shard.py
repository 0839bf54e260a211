"""A cluster takes writes while two of its three sites can reach each other.

1. Restart log-b1 with a disk that writes 256 KiB/s (not in the control), and store 16 MB.
2. Kill log-c1.
3. A write must succeed within 10 s.
"""

import os
import signal

from harness import KEELKV_INSTRUMENTED
from regression.support.cluster_helpers import get_site_address
from regression.scenario import IS_CONTROL, Connection, poll_until, run_main, wait_until
from regression.topology.deployment import Deployment

KNOWN_ISSUE = "lagging member stops shard"
IS_RACE_DEPENDENT = True  # On a busy machine, the member can keep up with the load.


def try_write(size_bytes):
    connection = Connection(get_site_address("a"))
    return connection.call("SET", "key", os.urandom(size_bytes // 2).hex()) == "OK"


def main():
    with Deployment(1, "--set", "log.lease_duration=1s") as cluster:
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            os.environ["KEELKV_ENABLE"] = "log_slow_disk"
        cluster.restart_node("log-b1", KEELKV_INSTRUMENTED)
        for _ in range(160):
            wait_until(lambda: try_write(100_000), 30, "a write of the load")
        cluster.stop_node("log-c1", signal.SIGKILL)
        return bool(poll_until(lambda: try_write(2), 10)), "expected a successful write within 10 s"


run_main(main)
