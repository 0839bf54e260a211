"""Runs forced_recovery_of_move_target_leaves_slots_unserved before an upgrade is finalized.

Release 0.4.0 reshards, and this release forces the recovery. The slots must also be served after a
rollback of the data nodes.
"""

from regression.log.previous_release import UpgradedCluster
from regression.log.reshard_recovery import (
    check_new_writes,
    lose_two_members,
    reshard_without_member,
)
from regression.scenario import run_main


def main():
    with UpgradedCluster(3, "--log-nodes", 2) as cluster:
        cluster.write_keys("old", 60)
        members = reshard_without_member(cluster, 2)
        cluster.is_upgraded = True
        lose_two_members(cluster, members)
        is_served, description = check_new_writes(cluster)
        if not is_served:
            return False, description
        cluster.is_upgraded = False
        cluster.restart_data_nodes()
        return check_new_writes(cluster)


run_main(main)
