"""A repair that refuses its time, because a migration was loading, has already replaced keys.

1. A migration has loaded the first of two source shards, and is loading the second. Note the time.
2. The load ends, the cutover follows, and a client writes one key of each shard.
3. Repair both keys to that time. It must replace both, or refuse and replace none. The control
   takes a time after the load.
"""

from regression.backup.backup_helpers import Archive, call_checked, mark_time
from regression.migration.sources import Scenario, fill_server
from regression.scenario import IS_CONTROL, SetupError, run_main, wait_until

KEYS = ("{b}gold", "{a}gold")  # Slots 3300 and 15495.


def is_loading(target, key):
    return str(target.call("GET", key, deadline_s=0.1)).startswith("LOADING")


def main():
    with Scenario(2) as scenario, Archive(scenario.cluster) as archive, archive.run_backup():
        target = scenario.target
        primaries, _ = scenario.start_source_cluster(2)
        for primary, key in zip(primaries, KEYS):
            call_checked(primary, "SET", key, "old")
        fill_server(primaries[1], 2000, "{a}", "v" * 1000)
        primaries[1].call("CONFIG", "SET", "rdb-key-save-delay", 30_000, "rdbcompression", "no")
        live_import = scenario.start_import(primaries[0])
        wait_until(
            lambda: "Following 1 of 2" in live_import.read_log() and is_loading(target, "{a}none"),
            30,
            "the load of only the second source shard",
        )
        restore_time = mark_time()
        primaries[1].call("CONFIG", "SET", "rdb-key-save-delay", 0)
        primaries[1].call("CLIENT", "KILL", "TYPE", "replica")
        live_import.wait_until_following()
        if IS_CONTROL:
            restore_time = mark_time()
        if scenario.run_migration("cutover", primaries[0]).returncode:
            raise SetupError("the cutover failed")
        for key in KEYS:
            call_checked(target, "SET", key, "new")
        archive.wait_until_archived()
        result = archive.repair(
            scenario.cluster.address, restore_time, "--match", "*gold", check=False
        )
        values = [target.call("GET", key) for key in KEYS]
        expected_values = ["new" if result.returncode else "old"] * 2
        return values == expected_values, (
            f"expected {expected_values} after exit status {result.returncode}; got {values}:"
            f" {result.stderr.strip()}"
        )


run_main(main)
