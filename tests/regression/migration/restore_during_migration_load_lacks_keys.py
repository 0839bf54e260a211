"""A restore to a time at which a migration was reloading lacks keys, and exits with 0.

1. A backup runs, and `import --follow` has copied 100,000 keys.
2. A disconnection exceeds `repl-backlog-size`. The import is killed during the reload, so the
   cluster answers LOADING. The control lets the reload finish first.
3. Restore the latest time into a new cluster. It must fail, or have every key.
"""

import signal

from regression.backup.backup_helpers import Archive, create_router
from regression.migration.sources import Scenario, fill_server
from regression.scenario import IS_CONTROL, Cluster, run_main, wait_until

KEY_COUNT = 100_000


def has_reload_begun(target):
    """The first load has a short value, and the reload has none or a long one."""
    size = target.call("STRLEN", "key:0", deadline_s=0.01)
    return size == 1000 or str(size).startswith("LOADING")


def main():
    with Scenario(1) as scenario, Archive(scenario.cluster) as archive:
        source = scenario.start_server("repl-backlog-size 16kb")
        source.call("DEBUG", "POPULATE", KEY_COUNT)
        with archive.run_backup():
            live_import = scenario.start_import(source)
            live_import.wait_until_following()
            live_import.process.send_signal(signal.SIGSTOP)
            source.call("CLIENT", "KILL", "TYPE", "replica")
            fill_server(source, 1000, value="v" * 1000)
            live_import.process.send_signal(signal.SIGCONT)
            wait_until(lambda: has_reload_begun(scenario.target), 60, "the reload")
            if IS_CONTROL:
                live_import.wait_until_following()
            live_import.kill_process()
            archive.wait_until_archived()
        with Cluster(1, "--workers", 2, base_port=17000) as restored:
            result = archive.restore(restored.address, check=False)
            key_count = create_router(restored).call("DBSIZE")
        is_refused = "a migration was loading" in result.stderr and not IS_CONTROL
        return is_refused or key_count == KEY_COUNT, (
            f"expected a refusal or {KEY_COUNT} keys; got exit status {result.returncode} and"
            f" {key_count} keys: {(result.stdout + result.stderr).strip()}"
        )


run_main(main)
