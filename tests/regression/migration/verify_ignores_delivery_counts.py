"""`migration verify` must name a stream whose pending entries have other delivery counts.

1. Migrate a stream with one pending entry. Meanwhile its consumer reads the entry again (not in the
   control), which Valkey does not replicate. `migration verify` must name the key and exit with 0.
2. Raise the count on KeelKV above the source's (not in the control). It must then exit with 1.
"""

from regression.migration.sources import Scenario
from regression.scenario import IS_CONTROL, run_main, wait_until

READ_COMMAND = ("XREADGROUP", "GROUP", "workers", "ann", "STREAMS", "jobs")


def main():
    with Scenario() as scenario:
        source, replica = scenario.start_server(), scenario.start_server()
        source.call("XADD", "jobs", "1-0", "field", "value")
        source.call("XGROUP", "CREATE", "jobs", "workers", 0)
        source.call(*READ_COMMAND, ">")
        replica.follow_primary(source)
        scenario.start_import(source).wait_until_following()
        if not IS_CONTROL:
            source.call(*READ_COMMAND, 0)
        wait_until(
            lambda: scenario.run_migration("cutover", source).returncode == 0, 60, "the cutover"
        )
        delivery_counts = [
            server.call("XPENDING", "jobs", "workers", "-", "+", 1)[0][3]
            for server in (source, replica, scenario.target)
        ]
        assert delivery_counts == [1 if IS_CONTROL else 2, 1, 1], delivery_counts
        results = [scenario.run_migration("verify", source)]
        if not IS_CONTROL:
            scenario.target.call("XCLAIM", "jobs", "workers", "ann", 0, "1-0", "RETRYCOUNT", 9)
        results.append(scenario.run_migration("verify", source))
        actual = [(result.returncode, 'Key "jobs"' in result.stdout) for result in results]
        expected = [(0, False)] * 2 if IS_CONTROL else [(0, True), (1, True)]
        return actual == expected, f"expected (exit status, names the key) {expected}, got {actual}"


run_main(main)
