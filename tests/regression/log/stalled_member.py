"""An election that waits for a member with a stalled disk."""

import time
from pathlib import Path

from regression.log.disk_shim import start_with_disk_fault
from regression.log.log_faults import LOG_NODES
from regression.scenario import IS_CONTROL, Connection


def leave_last_record_on_stalled_member(cluster):
    """Returns the name of that member, and the file whose deletion ends its stall."""
    stall_path = Path(cluster.directory) / "stall"
    primary = cluster.get_primary()
    stalled_name = primary["node"].replace("data", "log")
    other_names = sorted(set(LOG_NODES) - {stalled_name})
    cluster.run_local("kill", stalled_name)
    start_with_disk_fault(cluster, stalled_name, STALL_WHILE_FILE_EXISTS=stall_path)
    cluster.wait_until_healthy()
    connection = Connection(primary["address"])
    if not IS_CONTROL:
        stall_path.touch()
    cluster.write_keys("old", 10)
    cluster.run_local("pause", *other_names)
    connection.send("SET", "uncommitted", "value")
    cluster.run_local("kill", *other_names)
    time.sleep(1)
    cluster.run_local("start", *other_names)
    return stalled_name, stall_path
