"""A restore that was aborted and then repeated leaves the cluster writable when it resumes.

1. A restore with --replace is paused just before it locks the slots. The control kills it.
2. The operator runs `restore --abort`, and repeats the restore. It succeeds, and clients write.
3. The first run resumes and exits. Every slot must accept writes after another --abort.
"""

import itertools
import signal
import subprocess
import time

from regression.backup.backup_helpers import Archive, mark_time
from regression.migration.sources import call_pipelined, get_key_slot
from regression.scenario import EXECUTABLE, IS_CONTROL, Connection, SetupError, run_keelkv, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked

KEYS = [f"key{index}" for index in range(1000)]
FIRST_SLOT_KEY = next(key for key in map(str, itertools.count()) if get_key_slot(key) == 0)


def list_write_errors(connection):
    replies = call_pipelined(connection, [("SET", key, 1) for key in KEYS])
    return [reply for reply in replies if reply != "OK"]


def main():
    with SmallCluster(1) as cluster, Archive(cluster) as archive:
        address = cluster.get_primary()["address"]
        connection = Connection(address, 30)
        call_checked(connection, "SET", "key", 1)
        restore_time = mark_time()
        archive.run_backup_once()
        arguments = archive.make_restore_arguments(address, restore_time, "--replace")
        process = subprocess.Popen([EXECUTABLE, *map(str, arguments)])
        try:
            while not connection.call("MIGRATION", "SWAP", FIRST_SLOT_KEY, "", ""):
                if process.poll() is not None:
                    return True, "the first restore has ended before it could be paused"
            time.sleep(0.002)
            process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
            time.sleep(0.5)
            run_keelkv("restore", "--abort", "--address", address, check=False)
            archive.repair(address, restore_time)
            if list_write_errors(connection):
                raise SetupError("the second restore has not unlocked the cluster")
            process.send_signal(signal.SIGCONT)
            process.wait(60)
        finally:
            process.kill()
        run_keelkv("restore", "--abort", "--address", address, check=False)
        errors = list_write_errors(connection)
    return not errors, f"expected {len(KEYS)} writes to succeed; {len(errors)} failed: {errors[:1]}"


run_main(main)
