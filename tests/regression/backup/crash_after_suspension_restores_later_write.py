"""A restore has no write that was sent after its time, also if a suspended primary then crashes.

1. A key is archived, and the replicas stop, so that no failover follows.
2. The primary is paused for 2 s, and its clocks stop. In the control, they keep running.
3. A client sends a deletion. The primary resumes, and is killed before other sites can answer.
4. A restore to the time before the deletion must have the key, or name an earlier time that has it.
"""

import os
import signal
import time

from regression.backup.backup_helpers import Archive, format_time, mark_time
from regression.backup.disputed_time import check_key_is_restorable
from regression.support.cluster_helpers import DATA_NODES, Clocks, SmallCluster, call_checked
from regression.scenario import IS_CONTROL, Connection, run_main

SITE_DELAY_MS = 50


def main():
    with Clocks() as clocks, SmallCluster(
        1, "log.lease_duration=1s", site_delay_ms=SITE_DELAY_MS
    ) as cluster, Archive(cluster) as archive:
        primary = cluster.get_primary()
        node_name = primary["node"]
        cluster.run_local("kill", *[name for name in DATA_NODES if name != node_name])
        connection = Connection(primary["address"], 30)
        call_checked(connection, "SET", "key", 1)
        archive.run_backup_once()
        # A restore distrusts the timestamps of the last second before a suspension.
        time.sleep(1.5)
        stopped_nodes = [] if IS_CONTROL else [node_name]
        pid = cluster.get_pid(node_name)
        os.kill(pid, signal.SIGSTOP)
        clocks.stop_clocks(*stopped_nodes)
        time.sleep(2)
        restore_time = format_time(mark_time())
        connection.send("DEL", "key")
        clocks.resume_clocks(*stopped_nodes)
        os.kill(pid, signal.SIGCONT)
        time.sleep(SITE_DELAY_MS / 1000)
        os.kill(pid, signal.SIGKILL)
        cluster.run_local("kill", node_name, check=False)
        clocks.set_wall_offset(0, node_name)
        cluster.run_local("start", *DATA_NODES)
        cluster.wait_until_healthy()
        archive.run_backup_once()
        return check_key_is_restorable(archive, restore_time)


run_main(main)
