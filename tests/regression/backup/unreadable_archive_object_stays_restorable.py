"""An archive object whose read returns EIO is never counted as damaged, so `backup status` prints
unrestorable times.

1. Write a key and back it up. Reads of that log object then return EIO, as for a bad sector or a
   ZFS checksum error (the trigger).
2. Run the continuous backup for 10 s, run `keelkv cluster snapshot`, and wait 10 s more.
3. Expected: `restore --check` of the latest time succeeds, because a new snapshot makes the present
   restorable again.
"""

import time
from pathlib import Path

from regression.backup.archive_files import make_backup_arguments, run_backup
from regression.support.error_shim import make_shim_environment
from regression.scenario import IS_CONTROL, Cluster, Router, run_keelkv, run_main


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        archive, client = Path(cluster.directory) / "archive", Router(cluster.get_addresses())
        client.call("SET", "first", "value")
        run_keelkv("cluster", "snapshot", "--address", cluster.address)
        run_keelkv(*make_backup_arguments(cluster, archive), "--once")
        client.call("SET", "second", "value")
        run_keelkv(*make_backup_arguments(cluster, archive), "--once")
        log_object = max(archive.glob("shard-0/log/*")).resolve()
        for path in archive.glob("shard-0/parity-log/*"):
            path.unlink()
        environment = make_shim_environment(
            cluster.directory, UNREADABLE_PATH="absent" if IS_CONTROL else log_object
        )
        with run_backup(cluster, archive, environment):
            time.sleep(10)
            client.call("SET", "third", "value")
            run_keelkv("cluster", "snapshot", "--address", cluster.address)
            time.sleep(10)
        status = run_keelkv("backup", "status", "--archive", archive, check=False, env=environment)
        restore = run_keelkv(
            "restore", "--archive", archive, "--check", check=False, env=environment
        )
        return (
            restore.returncode == 0,
            (
                f"expected a restorable present; backup status exits with {status.returncode}, and "
                f"restore --check with {restore.returncode}: {restore.stderr.strip()[-40:]}"
            ),
        )


run_main(main)
