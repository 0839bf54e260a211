"""The latest time of `backup status` is restorable, also during a live migration.

1. A backup runs while `import --follow` loads a slow snapshot. In the control, the load ends.
2. `restore --check` must accept the latest time.
"""

from regression.backup.backup_helpers import Archive
from regression.migration.sources import Scenario, fill_server
from regression.scenario import IS_CONTROL, run_keelkv, run_main, wait_until

KNOWN_ISSUE = "only a replay shows that a migration was loading a slot"


def main():
    with Scenario(1) as scenario, Archive(scenario.cluster) as archive, archive.run_backup():
        source = scenario.start_server(
            "rdbcompression no", f"rdb-key-save-delay {0 if IS_CONTROL else 30_000}"
        )
        fill_server(source, 10_000, value="v" * 1000)
        live_import = scenario.start_import(source)
        if IS_CONTROL:
            live_import.wait_until_following()
        else:
            wait_until(
                lambda: "LOADING" in str(scenario.target.call("GET", "missing", deadline_s=0.1)),
                60,
                "the load",
            )
        archive.wait_until_archived()
        result = run_keelkv("restore", *archive.options, "--check", check=False)
        return result.returncode == 0, f"expected exit status 0; got: {result.stderr.strip()}"


run_main(main)
