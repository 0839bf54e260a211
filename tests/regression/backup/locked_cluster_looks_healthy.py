"""A cluster that an interrupted restore has locked says so in its status.

1. A restore with --replace is killed after it has deleted the keys. In the control, it ends.
2. `cluster status --check` must fail while clients are refused.
"""

import os
import subprocess
import time

from regression.backup.backup_helpers import Archive
from regression.scenario import EXECUTABLE, IS_CONTROL, Connection, ErrorReply, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked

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
        # A copy's status takes a moment to reach the node that answers.
        deadline = time.monotonic() + 30
        is_healthy = is_locked
        while is_healthy == is_locked and time.monotonic() < deadline:
            result = cluster.run_cluster("status", "--check", check=False)
            is_healthy = result.returncode == 0 or "restore --abort" not in result.stdout
    return is_locked != is_healthy, f"is_locked={is_locked}, is_healthy={is_healthy}"


run_main(main)
