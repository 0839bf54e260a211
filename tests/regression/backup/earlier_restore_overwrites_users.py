"""A restore that a later one has replaced changes no user or setting.

1. The archive has an early time with 40 users, and a late time at which all of them are deleted.
2. A restore to the early time is paused (SIGSTOP) when it has created its first user. In the
   control, it is killed instead.
3. A restore to the late time succeeds. The first one resumes.
4. The cluster must have the users and settings of the late time.
"""

import signal
import subprocess
import time

from regression.backup.backup_helpers import Archive, mark_time
from regression.scenario import EXECUTABLE, IS_CONTROL, Connection, SetupError, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked

USER_NAMES = [f"user{index}" for index in range(40)]


def main():
    with SmallCluster(1) as cluster, Archive(cluster) as archive:
        address = cluster.get_primary()["address"]
        connection = Connection(address, 30)
        for name in USER_NAMES:
            call_checked(connection, "ACL", "SETUSER", name, "on", ">leaked", "~*", "+@all")
        call_checked(connection, "CONFIG", "SET", "hz", 11)
        early_time = mark_time()
        call_checked(connection, "ACL", "DELUSER", *USER_NAMES)
        call_checked(connection, "CONFIG", "SET", "hz", 12)
        late_time = mark_time()
        archive.run_backup_once()
        arguments = archive.make_restore_arguments(address, early_time, "--replace")
        process = subprocess.Popen(
            [EXECUTABLE, *map(str, arguments)],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        while USER_NAMES[0] not in call_checked(connection, "ACL", "USERS"):
            if process.poll() is not None:
                raise SetupError("the first restore ended without creating a user")
            time.sleep(0.002)
        process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        time.sleep(1)
        archive.repair(address, late_time)
        process.send_signal(signal.SIGCONT)
        error = process.communicate(timeout=120)[1]
        if process.returncode > 0 and "has taken over" not in error:
            return False, f"expected the first restore to report the takeover; got {error!r}"
        user_count = len(call_checked(connection, "ACL", "USERS"))
        hz = call_checked(connection, "CONFIG", "GET", "hz")[1]
    return (user_count, hz) == (1, "12"), f"expected 1 user and hz 12; got {user_count} and {hz}"


run_main(main)
