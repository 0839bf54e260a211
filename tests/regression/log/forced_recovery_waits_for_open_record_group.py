"""A forced recovery finishes when the disks were lost in the middle of a large write.

1. Build two sets of 250,000 members. Stop log-c1, and write 20 keys.
2. Start a SUNIONSTORE of the sets, and wipe log-a1 and log-b1 while its fragments are logged (the
   trigger).
3. Start the log nodes, and run `force-recover --accept-data-loss`. The data nodes keep running.
4. Expected: the command finishes within 40 s, and the 20 keys read back.
"""

import os
import signal

from regression.scenario import IS_CONTROL, Connection, SetupError, run_main, wait_until
from regression.log.log_faults import LogCluster


def recover_inside_group():
    """Returns the result, or None if the write has finished before the fault."""
    with LogCluster(1, "--site-delay-ms", 40, "--set", "log.lease_duration=1s") as cluster:
        for batch in range(100):
            cluster.call(
                "SADD",
                f"{{set}}source{batch % 2}",
                *(f"member-{batch}-{index}-{'x' * 30}" for index in range(5000)),
            )
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-c1")
        keys = cluster.write_keys("key", 20)
        connection = Connection(cluster.get_primary()["address"], 30)
        lsn, log_pid = cluster.get_shard()["commit_lsn"], cluster.get_node("log-b1")["pid"]
        if not IS_CONTROL:
            connection.send("SUNIONSTORE", "{set}target", "{set}source0", "{set}source1")
            wait_until(
                lambda: min(
                    (replica["applied_lsn"] for replica in cluster.get_shard()["replicas"]),
                    default=0,
                )
                > lsn + 3,
                30,
                "fragments",
            )
            os.kill(log_pid, signal.SIGSTOP)
        cluster.run_local("wipe", "log-a1", "log-b1")
        if not IS_CONTROL and isinstance(connection.receive(), int):
            return None
        cluster.run_local("start", "log-a1", "log-b1", "log-c1")
        result = cluster.force_recovery(timeout_s=40)
        missing_count = cluster.count_missing_keys(keys, deadline_s=5)
        return (
            missing_count == 0,
            (
                "expected exit code 0 and 0 of 20 keys missing, got"
                f" {result and result.returncode} and {missing_count!r}"
            ),
        )


def main():
    for _ in range(4):
        if result := recover_inside_group():
            return result
    raise SetupError("SUNIONSTORE has finished before the fault in every attempt")


run_main(main)
