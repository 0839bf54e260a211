"""A source that restarts from an old snapshot at another address replaces the newer copy.

1. The import follows a standalone source. The source saves 10 keys, and then gets 1,000 more, which
   KeelKV copies.
2. The source crashes and restarts from its snapshot at another address, as a rescheduled container
   does.
3. The import is run with the new address, without --replace.
4. It must stop and keep all 1,010 keys. Control: the source restarts at its old address.
"""

from regression.scenario import IS_CONTROL, run_main, wait_until
from regression.migration.sources import Scenario, fill_server


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        fill_server(source, 10, prefix="old")
        first_import = scenario.start_import(source)
        first_import.wait_until_following()
        source.call("SAVE")
        fill_server(source, 1000)
        wait_until(lambda: scenario.count_keys() == 1010, 20, "the copy")
        source.kill_process()
        first_import.kill_process()
        if not IS_CONTROL:
            source.port += 50
        source.start_process()
        second_import = scenario.start_import(source)
        second_import.poll_until_following(20)
        key_count = scenario.count_keys()
        return (
            key_count == 1010,
            (
                f"expected 1010 keys, got {key_count}; the import:"
                f" {second_import.get_last_event()[:150]}"
            ),
        )


run_main(main)
