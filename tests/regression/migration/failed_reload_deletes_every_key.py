"""A failed import deletes every key of a complete copy.

1. The import has copied 1,000 keys of a standalone source.
2. A client of the source writes one key to database 1, which stops the import, as documented.
3. The import is run again, as its error message advises, and fails on the same key in the snapshot.
4. KeelKV must still have the 1,000 keys. Control: the import is killed instead, without the write.
"""

from regression.scenario import IS_CONTROL, Connection, run_main, wait_until
from regression.migration.sources import Scenario, fill_server


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        fill_server(source, 1000)
        first_import = scenario.start_import(source)
        first_import.wait_until_following()
        if IS_CONTROL:
            first_import.kill_process()
        else:
            connection = Connection(source.address)
            connection.call("SELECT", 1)
            connection.call("SET", "other", "v")
        wait_until(lambda: not first_import.is_running(), 20, "the import to stop")
        count_before = scenario.count_keys()
        second_import = scenario.start_import(source)
        second_import.poll_until_following(20)
        print(first_import.read_log(), second_import.read_log())
        count_after = scenario.count_keys()
        scenario.run_migration("status")
        return (
            count_after == 1000,
            (
                f"expected 1000 keys; KeelKV had {count_before} after the first run, and has"
                f" {count_after} after the second"
            ),
        )


run_main(main)
