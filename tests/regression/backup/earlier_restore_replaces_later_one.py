"""A repeated restore stops an earlier run that is still alive, also before that run has the lock.

1. A restore with --replace to an early time is paused (SIGSTOP) while it rebuilds the shards, which
   takes hours for a large archive. In the control, it is killed instead.
2. The operator repeats the restore with a later time. It succeeds, and a client writes.
3. The first run resumes. The client's write must stay.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from regression.backup.backup_helpers import Archive, mark_time
from regression.scenario import EXECUTABLE, IS_CONTROL, Connection, SetupError, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked

REBUILT_MIB = 64


def get_read_bytes(process):
    return int(Path(f"/proc/{process.pid}/io").read_text().split()[1])


def main():
    with SmallCluster(1) as cluster, Archive(cluster) as archive:
        address = cluster.get_primary()["address"]
        connection = Connection(address, 30)
        for _ in range(REBUILT_MIB):
            call_checked(connection, "SET", "filler", os.urandom(2**19).hex())
        call_checked(connection, "SET", "key", "early")
        early_time = mark_time()
        call_checked(connection, "SET", "key", "late")
        late_time = mark_time()
        archive.run_backup_once()
        archive_bytes = sum(path.stat().st_size for path in archive.directory.glob("*/log/*"))
        arguments = archive.make_restore_arguments(address, early_time, "--replace")
        process = subprocess.Popen([EXECUTABLE, *map(str, arguments)])
        while get_read_bytes(process) < 1.2 * archive_bytes:
            time.sleep(0.001)
        process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        if call_checked(connection, "GET", "key") != "late":
            raise SetupError("the first restore was paused too late")
        archive.repair(address, late_time)
        call_checked(connection, "SET", "match", "won")
        process.send_signal(signal.SIGCONT)
        process.wait(120)
        values = [connection.call("GET", key) for key in ("key", "match")]
    return values == ["late", "won"], f"expected ['late', 'won']; got {values}"


run_main(main)
