"""A restore waits for a missing data node once, and not once for each user.

1. The archive has 100 users, which are then deleted.
2. Site c fails. In the control, it keeps running.
3. The restore, during which the cluster refuses clients, must not wait 11 s for each of them.
"""

import time

from regression.backup.backup_helpers import Archive, mark_time
from regression.scenario import IS_CONTROL, Connection, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked

USER_NAMES = [f"user{index}" for index in range(100)]


def main():
    with SmallCluster(1) as cluster, Archive(cluster) as archive:
        connection = Connection(cluster.address, 30)
        for name in USER_NAMES:
            call_checked(connection, "ACL", "SETUSER", name, "on", ">secret")
        restore_time = mark_time()
        call_checked(connection, "ACL", "DELUSER", *USER_NAMES)
        archive.run_backup_once()
        if not IS_CONTROL:
            cluster.run_local("kill", "c")
        start_time = time.monotonic()
        archive.repair(cluster.address, restore_time)
        duration_s = time.monotonic() - start_time
        user_count = len(call_checked(connection, "ACL", "USERS"))
    return (
        duration_s < 100 and user_count == 101,
        f"expected 101 users within 100 s; got {user_count} after {duration_s:.0f} s",
    )


run_main(main)
