"""Backups of this release and of 0.4.0 take turns on one archive until the cluster is finalized.

1. On a cluster of 0.4.0, this release archives a snapshot and entries, with parity.
2. A backup of 0.4.0 continues the archive, and deletes those objects as expired. The control omits
   its retention.
3. This release continues the archive. Both releases must restore all keys.
4. The object that 0.4.0 wrote last must get parity, and its corruption must then cost nothing.
"""

import subprocess

from harness.paths import RELEASED_KEELKV
from regression.backup.backup_helpers import Archive, write_numbered_keys
from regression.log.previous_release import UpgradedCluster
from regression.scenario import IS_CONTROL, poll_until, run_keelkv, run_main, wait_until

PREVIOUS_KEELKV = RELEASED_KEELKV["0.4.0"]
RETENTION = [] if IS_CONTROL else ["--retention", "1ms"]


def main():
    with UpgradedCluster(1) as cluster, Archive(cluster) as archive:
        write_numbered_keys(cluster, "first")
        run_keelkv("cluster", "snapshot", "--address", cluster.address)
        write_numbered_keys(cluster, "second")
        archive.run_backup_once()
        first_object = archive.find_first_log_object()
        options = ["--snapshot-interval", "1ms", *RETENTION]
        with archive.run_backup(*options, executable=PREVIOUS_KEELKV):
            run_keelkv("cluster", "snapshot", "--address", cluster.address)
            wait_until(lambda: IS_CONTROL or not first_object.exists(), 60, "the deletion")
            write_numbered_keys(cluster, "third")
            archive.wait_until_archived()
        path = max(archive.directory.glob("shard-0/log/*"))
        last_lsn = path.name.split("-")[1]
        with archive.run_backup():
            write_numbered_keys(cluster, "fourth")
            archive.wait_until_archived()
            if not poll_until(
                lambda: list(archive.directory.glob(f"*/parity-log/*-{last_lsn}-*")), 60
            ):
                return False, f"expected parity for {path.name}"
        check = ["restore", *archive.options, "--check"]
        outputs = [subprocess.run([PREVIOUS_KEELKV, *check], capture_output=True, text=True).stdout]
        path.write_bytes(b"corrupt")
        outputs.append(run_keelkv(*check, check=False).stdout)
    return all("has 120 keys" in text for text in outputs), f"expected 120 keys; got {outputs}"


run_main(main)
