"""A cutover exits with 0 although a promoted replica has acknowledged writes that KeelKV lacks.

1. The import follows a standalone primary. --source lists the primary and its replica.
2. The replica is promoted, as by a failover manager that has lost the primary, and acknowledges 100
   writes.
3. The promoted replica restarts with all its data.
4. The cutover must fail, or KeelKV must have the 100 writes. Control: no restart, and the cutover
   refuses.
"""

from regression.scenario import IS_CONTROL, run_main
from regression.migration.sources import Scenario, fill_server


def main():
    with Scenario() as scenario:
        primary, replica = scenario.start_server(), scenario.start_server()
        replica.follow_primary(primary)
        fill_server(primary, 1000)
        scenario.start_import(primary, replica).wait_until_following()
        replica.call("REPLICAOF", "NO", "ONE")
        fill_server(replica, 100, prefix="late")
        if not IS_CONTROL:
            replica.call("SHUTDOWN", "SAVE")
            replica.process.wait()
            replica.start_process()
        cutover = scenario.run_migration("cutover", primary, replica)
        late_count = sum(scenario.target.call("EXISTS", f"late:{index}") for index in range(100))
        return (
            cutover.returncode != 0 or late_count == 100,
            (
                "expected a refusal or 100 late writes; the cutover exited with"
                f" {cutover.returncode}, and KeelKV has {late_count}"
            ),
        )


run_main(main)
