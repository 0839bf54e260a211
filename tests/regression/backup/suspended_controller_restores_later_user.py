"""A restore has no change of a user that was sent after its time, also after a suspension.

1. Only one data node runs, so that no failover follows. A user is archived.
2. That node is paused for 2 s, and its clocks stop. In the control, they keep running.
3. A client deletes the user just before the node resumes.
4. A restore to the time before the deletion must have the user, or be refused.
"""

import os
import signal
import time

from regression.backup.backup_helpers import Archive, mark_time
from regression.scenario import IS_CONTROL, Connection, run_main
from regression.support.cluster_helpers import DATA_NODES, Clocks, SmallCluster, call_checked


def main():
    with Clocks() as clocks, SmallCluster(1, "log.lease_duration=1s") as cluster, Archive(
        cluster
    ) as archive:
        primary = cluster.get_primary()
        node_name = primary["node"]
        connection = Connection(primary["address"], 60)
        call_checked(connection, "ACL", "SETUSER", "game", "on", ">secret", "~*", "+@all")
        other_names = [name for name in DATA_NODES if name != node_name]
        cluster.run_local("kill", *other_names)
        time.sleep(15)
        connection.call("CONFIG", "SET", "hz", 11)
        archive.run_backup_once()
        time.sleep(1.5)
        stopped_nodes = [] if IS_CONTROL else [node_name]
        pid = cluster.get_pid(node_name)
        os.kill(pid, signal.SIGSTOP)
        clocks.stop_clocks(*stopped_nodes)
        time.sleep(2)
        restore_time = mark_time()
        connection.send("ACL", "DELUSER", "game")
        clocks.resume_clocks(*stopped_nodes)
        os.kill(pid, signal.SIGCONT)
        print("ACL DELUSER got", connection.receive())
        clocks.set_wall_offset(0, node_name)
        cluster.run_local("start", *other_names)
        cluster.wait_until_healthy()
        archive.run_backup_once()
        result = archive.repair(cluster.address, restore_time, check=False)
        if result.returncode:
            return "--allow-later-writes" in result.stderr, result.stderr
        users = call_checked(Connection(cluster.address), "ACL", "USERS")
    return "game" in users, f"expected the user game; got {users}"


run_main(main)
