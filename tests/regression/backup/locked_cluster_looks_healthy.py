"""A cluster that an interrupted restore has locked says so in its status.

1. A restore with --replace is killed after it has deleted the keys. In the control, it ends.
2. `cluster status --check` must fail while clients are refused.
"""

import os
import subprocess

from regression.backup.backup_helpers import Archive
from regression.scenario import EXECUTABLE, IS_CONTROL, Connection, ErrorReply, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked

KNOWN_ISSUE = "status omits the lock of a restore"
IS_RACE_DEPENDENT = True
KEY_COUNT = 30


def main():
    with SmallCluster(1) as cluster, Archive(cluster) as archive:
        connection = Connection(cluster.get_primary()["address"], 30)
        for index in range(KEY_COUNT):
            call_checked(connection, "SET", f"key{index}", os.urandom(2**20).hex())
        archive.run_backup_once()
        arguments = archive.make_restore_arguments(cluster.address, None, "--replace")
        process = subprocess.Popen([EXECUTABLE, *map(str, arguments)])
        while not IS_CONTROL and process.poll() is None:
            if connection.call("DBSIZE") in range(KEY_COUNT):
                process.kill()
        process.wait(120)
        is_locked = isinstance(connection.call("SET", "probe", 1), ErrorReply)
        is_healthy = cluster.run_cluster("status", "--check", check=False).returncode == 0
    return is_locked != is_healthy, f"is_locked={is_locked}, is_healthy={is_healthy}"


run_main(main)
