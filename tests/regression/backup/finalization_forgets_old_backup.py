"""Finalization is refused for a minute after a backup process of release 0.4.0 has run.

1. The nodes are upgraded. A backup of 0.4.0 runs with `--interval 30s`.
2. The log nodes restart, one at a time (the trigger).
3. `finalize-upgrade` must be refused.
"""

from harness.paths import RELEASED_KEELKV
from regression.backup.backup_helpers import Archive
from regression.log.log_faults import DATA_NODES, LOG_NODES
from regression.log.previous_release import UpgradedCluster
from regression.scenario import IS_CONTROL, run_main, wait_until


def restart_nodes(cluster, names):
    for name in names:
        cluster.run_local("kill", name)
        cluster.run_local("start", name)
        cluster.wait_until_healthy()


def main():
    with UpgradedCluster() as cluster, Archive(cluster) as archive:
        cluster.is_upgraded = True
        restart_nodes(cluster, [*LOG_NODES, *DATA_NODES])
        with archive.run_backup(interval="30s", executable=RELEASED_KEELKV["0.4.0"]):
            wait_until(archive.get_times, 90, "the first restorable time")
            if not IS_CONTROL:
                restart_nodes(cluster, LOG_NODES)
            result = cluster.run_cluster("finalize-upgrade", check=False)
        return "finalizing: backup" in result.stderr, f"expected a refusal; got: {result}"


run_main(main)
