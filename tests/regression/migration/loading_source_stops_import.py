"""A source that restarts with every write stops the import, because the import judges it while it
is loading.

1. The import follows a standalone source with 1,000,000 keys.
2. The source shuts down with a snapshot and starts again. Loading that takes about a second.
3. The import must resume, and copy a later write. Control: the source has 1,000 keys, which load at
   once.
"""

from regression.scenario import IS_CONTROL, poll_until, run_main
from regression.migration.sources import Scenario


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        source.call("DEBUG", "POPULATE", 1000 if IS_CONTROL else 1_000_000)
        live_import = scenario.start_import(source)
        live_import.wait_until_following()
        source.call("SHUTDOWN", "SAVE")
        source.process.wait()
        source.start_process()
        source.call("SET", "late", "v")
        poll_until(
            lambda: not live_import.is_running() or scenario.target.call("GET", "late") == "v", 60
        )
        return (
            scenario.target.call("GET", "late") == "v",
            (
                f"expected the late write on KeelKV; the import runs: {live_import.is_running()};"
                f" {live_import.get_last_event()[:200]}"
            ),
        )


run_main(main)
