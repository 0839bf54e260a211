"""The import stops when it reloads a Valkey shard that is receiving its next range of slots.

1. The import follows a Valkey cluster with two shards. rdb-key-save-delay stands in for a large
   data set.
2. CLUSTER MIGRATESLOTS moves three ranges of slots from the first shard to the second, one after
   another.
3. Each finished range causes a reload, whose snapshot is taken during the next move.
4. The import must keep running, and reach the source's state. Control: one move of all those slots.
"""

from regression.scenario import IS_CONTROL, Router, poll_until, run_main, wait_until
from regression.migration.sources import Scenario


def main():
    with Scenario() as scenario:
        (first, second), _ = scenario.start_source_cluster(2)
        source = Router([first.address])
        for index in range(600):
            source.call("SET", f"key:{index}", "v")
        live_import = scenario.start_import(first)
        live_import.wait_until_following()
        first.call("CONFIG", "SET", "rdb-key-save-delay", 30_000)
        range_size = 6000 if IS_CONTROL else 2000
        for start in range(0, 6000, range_size):
            end = start + range_size - 1
            first.call(
                "CLUSTER",
                "MIGRATESLOTS",
                "SLOTSRANGE",
                start,
                end,
                "NODE",
                second.call("CLUSTER", "MYID"),
            )
            wait_until(
                lambda: any(row[:2] == [end + 1, 8191] for row in first.call("CLUSTER", "SLOTS")),
                40,
                "the slot move",
            )
        source.call("SET", "{b}late", "v")
        poll_until(
            lambda: not live_import.is_running() or scenario.target.call("GET", "{b}late") == "v",
            30,
        )
        return (
            scenario.target.call("GET", "{b}late") == "v",
            (
                f"expected the late write on KeelKV; the import runs: {live_import.is_running()},"
                f" and KeelKV has {scenario.count_keys()} of 601 keys;"
                f" {live_import.get_last_event()[:200]}"
            ),
        )


run_main(main)
