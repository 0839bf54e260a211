"""The advised rerun of a stopped import deletes a complete copy, and then stops again.

1. The import has copied 1,500,000 keys of a standalone source.
2. The source gets a list element of 70 MiB, which stops the import as documented.
3. The import is run again, as its error advises. It must keep the copied keys.
Control: a write to database 1 stops the import.
"""

from regression.scenario import IS_CONTROL, Connection, run_main, wait_until
from regression.migration.sources import Scenario

KEY_COUNT = 1_500_000


def main():
    with Scenario() as scenario:
        source = scenario.start_server("rdbcompression no")
        source.call("DEBUG", "POPULATE", KEY_COUNT, "key", 100)
        first_import = scenario.start_import(source)
        first_import.wait_until_following()
        connection = Connection(source.address)
        if IS_CONTROL:
            connection.call("SELECT", 1)
        connection.call("RPUSH", "b", b"x" * (1 if IS_CONTROL else 70 * 2**20))
        wait_until(lambda: not first_import.is_running(), 20, "the import to stop")
        second_import = scenario.start_import(source)
        wait_until(lambda: not second_import.is_running(), 30, "the second import to stop")
        key_count = scenario.count_keys()
        reply = scenario.target.call("STRLEN", "key:1", deadline_s=1)
        return (
            key_count >= KEY_COUNT and reply == 100,
            (
                f"expected {KEY_COUNT} readable keys, got {key_count}, and STRLEN returned"
                f" {reply!r}; the import: {second_import.get_last_event()[:200]}"
            ),
        )


run_main(main)
