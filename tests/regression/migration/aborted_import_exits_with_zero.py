"""`import --follow` exits with 0 after `migration abort` has deleted its copy.

1. The import follows a standalone source with 1,000 keys.
2. `migration abort` runs.
3. The import must exit with another status than 0, unless KeelKV has the keys. Control: a cutover
   ends the migration.
"""

from regression.scenario import IS_CONTROL, run_main
from regression.migration.sources import Scenario, fill_server


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        fill_server(source, 1000)
        live_import = scenario.start_import(source)
        live_import.wait_until_following()
        if IS_CONTROL:
            scenario.run_migration("cutover", source)
        else:
            scenario.run_migration("abort")
        exit_code, key_count = live_import.process.wait(30), scenario.count_keys()
        return (
            exit_code != 0 or key_count == 1000,
            (
                f"expected exit status 0 only with 1000 keys; got status {exit_code} with"
                f" {key_count} keys"
            ),
        )


run_main(main)
