"""`migration verify` must report a function library that only one shard of KeelKV lacks.

1. Migrate a server with one library into a cluster with two shards.
2. Delete the library on the second shard (not in the control), and run `migration verify`.
"""

from regression.migration.sources import LIBRARY, Scenario, call_once
from regression.scenario import IS_CONTROL, run_main, wait_until


def main():
    with Scenario(2) as scenario:
        source = scenario.start_server()
        source.call("FUNCTION", "LOAD", LIBRARY % 1)
        scenario.start_import(source).wait_until_following()
        wait_until(
            lambda: scenario.run_migration("cutover", source).returncode == 0, 60, "the cutover"
        )
        assert scenario.run_migration("verify", source).returncode == 0
        if not IS_CONTROL:
            wait_until(
                lambda: call_once(scenario.list_primaries()[1], "FUNCTION", "FLUSH") == "OK",
                30,
                "the deletion of the library",
            )
        result = scenario.run_migration("verify", source)
        is_reported = result.returncode == 1 and "function libraries differ" in result.stdout
        return is_reported != IS_CONTROL, f"verify printed {result.stdout!r}"


run_main(main)
