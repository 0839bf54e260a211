"""After a cutover during a scale-out of the source, the new primary acknowledges writes that KeelKV
never gets.

1. The import follows a Valkey cluster with two shards. A third, empty primary joins.
2. CLUSTER MIGRATESLOTS begins to move slots to it. rdb-key-save-delay stands in for a large data
   set.
3. The cutover runs during the transfer. It must refuse, warn about the new primary, or stop it.
4. The move finishes, and a client writes to a moved slot. Control: the move finishes before the
   cutover.
"""

from regression.scenario import IS_CONTROL, Router, poll_until, run_main, wait_until
from regression.migration.sources import Scenario, join_nodes


KEY = "{b}gold"  # Slot 3300.


def main():
    with Scenario() as scenario:
        primaries, _ = scenario.start_source_cluster(2)
        source = Router([primaries[0].address])
        for index in range(100):
            source.call("SET", f"{{b}}{index}", "v")
        source.call("SET", KEY, "before")
        new_primary = scenario.start_cluster_node()
        join_nodes([*primaries, new_primary])
        wait_until(
            lambda: "cluster_state:ok" in new_primary.call("CLUSTER", "INFO"), 30, "the new primary"
        )
        live_import = scenario.start_import(primaries[0])
        live_import.wait_until_following()
        primaries[0].call("CONFIG", "SET", "rdb-key-save-delay", 0 if IS_CONTROL else 50_000)
        primaries[0].call(
            "CLUSTER",
            "MIGRATESLOTS",
            "SLOTSRANGE",
            3000,
            4000,
            "NODE",
            new_primary.call("CLUSTER", "MYID"),
        )
        if IS_CONTROL:
            wait_until(
                lambda: "Following 3 of 3" in live_import.read_log(),
                30,
                "the import to follow the new primary",
            )
        cutover = scenario.run_migration("cutover", primaries[0])
        if cutover.returncode != 0 or new_primary.address in cutover.stdout + cutover.stderr:
            return True, "the cutover refused, or named the new primary"
        is_acknowledged = poll_until(
            lambda: new_primary.call("SET", KEY, "after", timeout_s=1) == "OK", 20
        )
        return (
            not is_acknowledged,
            (
                "expected a refusal, a warning or a stopped source; the cutover exited with 0, the"
                f" new primary acknowledged a write: {bool(is_acknowledged)}, and KeelKV has"
                f" {scenario.target.call('GET', KEY)!r}"
            ),
        )


run_main(main)
