"""A cutover neither stops nor names a cluster replica that is down, and that replica later accepts
writes.

1. The import follows a Valkey cluster with three primaries and one replica each.
2. One replica is killed, and the cluster marks it as failed. The cutover runs.
3. The cutover must refuse or warn about that node. Otherwise the replica restarts, and its primary
   is shut down.
4. The promoted replica must not acknowledge a write. Control: the replica stays up.
"""

from regression.scenario import IS_CONTROL, poll_until, run_main, wait_until
from regression.migration.sources import Scenario


KEY = "{b}late"  # Slot 3300, which the first primary owns.


def main():
    with Scenario() as scenario:
        primaries, replicas = scenario.start_source_cluster(3, 1)
        replica = replicas[0][0]
        primaries[0].call("SET", KEY, "before")
        scenario.start_import(primaries[0]).wait_until_following()
        if not IS_CONTROL:
            replica.kill_process()
            wait_until(
                lambda: all("slave,fail " in node.call("CLUSTER", "NODES") for node in primaries),
                30,
                "the failure",
            )
        cutover = scenario.run_migration("cutover", primaries[0])
        if cutover.returncode != 0 or replica.address in cutover.stdout + cutover.stderr:
            return True, "the cutover refused, or named the replica that is down"
        if not IS_CONTROL:
            replica.start_process()
            replica.wait_until_replicating()
            wait_until(
                lambda: all("fail" not in node.call("CLUSTER", "NODES") for node in primaries),
                30,
                "the replica",
            )
        primaries[0].kill_process()
        is_acknowledged = poll_until(
            lambda: replica.call("SET", KEY, "after", timeout_s=1) == "OK", 15
        )
        return (
            not is_acknowledged,
            (
                "expected a warning or a stopped replica; no warning, the replica acknowledged a"
                f" write: {bool(is_acknowledged)}, and KeelKV has"
                f" {scenario.target.call('GET', KEY)!r}"
            ),
        )


run_main(main)
