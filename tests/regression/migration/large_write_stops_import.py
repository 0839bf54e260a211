"""One MSET of 70 values of 1 MiB with a common hash tag stops the import, although a file import
accepts them.

1. The import follows a standalone source.
2. The source executes the MSET. A SET of 70 MiB has the same effect.
3. The import must keep running, with or without a reload, and KeelKV must get the values. Control:
   50 values.
"""

from regression.scenario import IS_CONTROL, poll_until, run_main
from regression.migration.sources import Scenario


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        live_import = scenario.start_import(source)
        live_import.wait_until_following()
        value_count = 50 if IS_CONTROL else 70
        source.call(
            "MSET",
            *[word for index in range(value_count) for word in (f"{{p}}{index}", b"x" * 2**20)],
        )
        poll_until(lambda: not live_import.is_running() or scenario.count_keys() == value_count, 60)
        key_count = scenario.count_keys()
        return (
            key_count == value_count,
            f"expected {value_count} keys, got {key_count}; {live_import.get_last_event()[:200]}",
        )


run_main(main)
