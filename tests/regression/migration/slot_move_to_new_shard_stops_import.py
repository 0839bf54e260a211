"""The import stops for good when the source moves all slots of a shard to a new, empty primary.

1. The import follows a Valkey cluster with two shards and 5,000 keys.
2. A third, empty primary joins, and CLUSTER MIGRATESLOTS moves the first shard's slots to it.
3. The import must keep running, and copy a later write to the new primary.
Control: the slots move to the second shard.
"""

from regression.scenario import IS_CONTROL, Router, poll_until, run_main, wait_until
from regression.migration.sources import Scenario, join_nodes


def main():
    with Scenario() as scenario:
        primaries, _ = scenario.start_source_cluster(2)
        source = Router([primaries[1].address])
        for index in range(5000):
            source.call("SET", f"key:{index}", "v")
        live_import = scenario.start_import(*primaries)
        live_import.wait_until_following()
        new_primary = scenario.start_cluster_node()
        join_nodes([*primaries, new_primary])
        wait_until(
            lambda: "cluster_state:ok" in new_primary.call("CLUSTER", "INFO"), 30, "the new primary"
        )
        destination = primaries[1] if IS_CONTROL else new_primary
        primaries[0].call(
            "CLUSTER",
            "MIGRATESLOTS",
            "SLOTSRANGE",
            0,
            8191,
            "NODE",
            destination.call("CLUSTER", "MYID"),
        )
        wait_until(lambda: destination.call("SET", "{b}late", "v") == "OK", 30, "the slot move")
        poll_until(
            lambda: not live_import.is_running() or scenario.target.call("GET", "{b}late") == "v",
            30,
        )
        return (
            scenario.target.call("GET", "{b}late") == "v",
            (
                f"expected the late write on KeelKV; the import runs: {live_import.is_running()};"
                f" {live_import.get_last_event()[:200]}"
            ),
        )


run_main(main)
