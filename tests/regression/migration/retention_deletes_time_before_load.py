"""`--retention` keeps the latest restorable time while a live migration is loading slots.

1. A backup runs with a retention of 1 s, while `import --follow` loads a slow snapshot.
2. A snapshot of the shard is archived (the trigger), and the retention passes.
3. The time that `backup status` printed as `latest` must still be restorable.
"""

import time

from regression.backup.backup_helpers import Archive, format_time
from regression.migration.sources import Scenario, fill_server
from regression.scenario import IS_CONTROL, run_keelkv, run_main, wait_until

RETENTION_S = 1


def main():
    with (
        Scenario(1) as scenario,
        Archive(scenario.cluster) as archive,
        archive.run_backup("--retention", f"{RETENTION_S}s"),
    ):
        archive.wait_until_archived()
        source = scenario.start_server("rdbcompression no", "rdb-key-save-delay 30000")
        fill_server(source, 10_000, value="v" * 1000)
        scenario.start_import(source)
        wait_until(lambda: "loading" in archive.get_times(), 60, "the load")
        latest_time = wait_until(archive.get_times, 60, "the status")["latest"]
        if not IS_CONTROL:
            run_keelkv("cluster", "snapshot", "--address", scenario.cluster.address)
            wait_until(
                lambda: list(archive.directory.glob("shard-0/snapshots/*-index")),
                60,
                "the archived snapshot",
            )
        end_time = time.time() + RETENTION_S + 1
        wait_until(lambda: archive.get_times().get("loading", 0) > end_time, 60, "the retention")
        return archive.check_key_count(format_time(latest_time), 0)


run_main(main)
