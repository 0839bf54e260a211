"""A key must keep its absolute deadline, also if the primary's machine is suspended for less than a
lease.

1. Stop the primary's process and its clocks for 0.4 s, as a hypervisor does (the trigger). The
   lease is 3 s.
2. Meanwhile send one transaction that sets a key with EX 1000, and another with a PXAT deadline 10
   s ahead.
3. Expected: PEXPIRETIME returns that deadline, and the key is gone 200 ms after it.
"""

import time

from regression.support.cluster_helpers import Clocks
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    with Clocks() as clocks, Cluster(
        1, "--workers", 1, "--set", "log.journal_size=8MiB", "--set", "log.lease_duration=3s"
    ) as cluster:
        primary = cluster.get_primary()
        connection = Connection(primary["address"])
        connection.call("SET", "{p}warmup", 1, "EX", 1000)
        time.sleep(1)
        cluster.run_local("pause", primary["node"])
        if not IS_CONTROL:
            clocks.stop_clocks(primary["node"])
        deadline_ms = int(time.time() * 1000) + 10_000
        for command in [
            ["MULTI"],
            ["SET", "{p}session", 1, "EX", 1000],
            ["SET", "{p}offer", 1, "PXAT", deadline_ms],
            ["EXEC"],
        ]:
            connection.send(*command)
        time.sleep(0.4)
        if not IS_CONTROL:
            clocks.resume_clocks(primary["node"])
        cluster.run_local("resume", primary["node"])
        print([connection.receive() for _ in range(4)])
        time.sleep(1)
        extension_ms = connection.call("PEXPIRETIME", "{p}offer") - deadline_ms
        time.sleep(deadline_ms / 1000 + 0.2 - time.time())
        value = connection.call("GET", "{p}offer")
        return (extension_ms, value) == (
            0,
            None,
        ), f"expected no extension, and nil; got {extension_ms} ms and {value!r}"


run_main(main)
