"""Runs late_unconditional_put_reverts_catalog with a first backup of release 0.4.0."""

from harness.paths import RELEASED_KEELKV
from regression.backup.late_put import check_late_put
from regression.log.previous_release import UpgradedCluster
from regression.scenario import run_main


def main():
    return check_late_put(UpgradedCluster, RELEASED_KEELKV["0.4.0"])


run_main(main)
