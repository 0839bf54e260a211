"""If writes wait for a lagging log member, `status` says so and names a step that ends it.

1. Restart log-b1 with a disk that writes 256 KiB/s (not in the control), and store 32 MB.
2. Kill log-c1. `status` must name log-b1, and advise to start log-c1.
3. Start log-c1. A write must succeed, and no key may be missing.
"""

import os
import signal

from harness import KEELKV_INSTRUMENTED
from regression.support.cluster_helpers import get_site_address
from regression.scenario import IS_CONTROL, Router, poll_until, run_main, wait_until
from regression.topology.deployment import Deployment

KEYS = [f"{{load}}:{index}" for index in range(32)]


def is_explained(status):
    return any(
        "writes wait until the log member on log-b1 has caught up" in problem["message"]
        and "start or reconnect log-c1" in problem["advice"]
        for problem in status["problems"]
    )


def main():
    with Deployment(1, "--set", "log.lease_duration=1s") as cluster:
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            os.environ["KEELKV_ENABLE"] = "log_slow_disk"
        cluster.restart_node("log-b1", KEELKV_INSTRUMENTED)
        router = Router([get_site_address("a")])
        for key in KEYS:
            value = os.urandom(500_000).hex()
            wait_until(lambda: router.call("SET", key, value) == "OK", 30, "a write of the load")
        cluster.stop_node("log-c1", signal.SIGKILL)
        if not IS_CONTROL and not poll_until(lambda: is_explained(cluster.get_status()), 30):
            return False, f"expected the cause and a step, got {cluster.get_status()['problems']}"
        cluster.start_node("log-c1")
        has_written = poll_until(lambda: router.call("SET", "key", "value") == "OK", 30)
        key_count = router.call("EXISTS", *KEYS)
        return (
            bool(has_written) and key_count == len(KEYS),
            f"expected a write and {len(KEYS)} keys, got {has_written} and {key_count!r}",
        )


run_main(main)
