"""The backup detects a corrupt object.

1. A backup of 32 shards has archived their snapshots. Every shard is written in every round.
2. One byte of shard 0's snapshot, which every restorable time needs, is flipped.
3. Within 60 s, or up to 600 rounds, the backup must report or replace that object.
The control stops the writes after step 2.
"""

import binascii
import itertools
import threading
import time

from regression.backup.backup_helpers import Archive
from regression.scenario import IS_CONTROL, Cluster, Connection, poll_until, run_keelkv, run_main


SHARD_COUNT = 32


def write_to_all_shards(cluster, is_stopped):
    keys_by_shard = {}
    for key in map(str, itertools.count()):
        keys_by_shard.setdefault(
            binascii.crc_hqx(key.encode(), 0) % 16384 * SHARD_COUNT // 16384, key
        )
        if len(keys_by_shard) == SHARD_COUNT:
            break
    connections = [
        Connection(shard["primary"]["address"]) for shard in cluster.get_status()["shards"]
    ]
    while not is_stopped.wait(0.02):
        for shard_index, connection in enumerate(connections):
            connection.send("INCR", keys_by_shard[shard_index])
        for connection in connections:
            connection.receive()


def main():
    with Cluster(SHARD_COUNT, "--workers", 2, "--set", "log.lease_duration=2s") as cluster, Archive(
        cluster
    ) as archive:
        is_stopped = threading.Event()
        threading.Thread(
            target=write_to_all_shards, args=(cluster, is_stopped), daemon=True
        ).start()
        time.sleep(1)
        run_keelkv("cluster", "snapshot", "--address", cluster.address)
        with archive.run_backup():
            archive.wait_until_archived(60)
            time.sleep(10)
            path = min((archive.directory / "shard-0" / "snapshots").glob("*-0"))
            contents = bytearray(path.read_bytes())
            contents[len(contents) // 2] ^= 1
            path.write_bytes(contents)
            if IS_CONTROL:
                is_stopped.set()
            is_detected = poll_until(
                lambda: time.sleep(1)
                or archive.run_status().returncode != 0
                or path.read_bytes() != contents,
                60,
            )
        is_stopped.set()
        round_count = len(list((archive.directory / "shard-0" / "log").iterdir()))
        check = run_keelkv("restore", *archive.options, "--check", check=False)
    return (
        bool(is_detected) and check.returncode == 0,
        (
            f"expected a report or a new copy; got {'one' if is_detected else 'none'} after"
            f" {round_count} rounds with writes, and exit status {check.returncode} of restore"
            f" --check: {check.stderr.strip().splitlines()[-1][:70]}"
        ),
    )


run_main(main)
