"""An archive belongs to one cluster, also while the log nodes report no cluster ID.

A new cluster's log nodes lack the ID for a moment, and those of release 0.3.0 always do.
The backup is paused while such a cluster is created again, so it never sees a shorter system log.
"""

from regression.backup.recreated_cluster import check_recreated_cluster
from regression.log.previous_release import UpgradedCluster
from regression.scenario import run_main


def main():
    return check_recreated_cluster(UpgradedCluster(1), pauses_backup=True)


run_main(main)
