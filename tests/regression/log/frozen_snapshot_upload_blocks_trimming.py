"""A replica that freezes during a snapshot does not stop the shard's writes.

1. Store 150 MB in one shard. Each log node has 470 MB of disk: twice the data, one more snapshot,
   and its journal.
2. Overwrite the keys at 2.5 MB/s.
3. Pause the replica that uploads a snapshot late in the upload (the trigger; the control pauses it
   afterwards).
4. Expected: SETs are still acknowledged 50 to 70 s later, because the other replica takes the
   snapshots.
"""

import collections
import json
import os
import random
import signal
import time

from regression.scenario import (
    IS_CONTROL,
    Connection,
    ErrorReply,
    SetupError,
    poll_until,
    run_main,
    wait_until,
)
from regression.log.log_faults import LogCluster, prefer_memory_file_system, write_random_values


KEY_COUNT = 3000
BATCH_SIZE = 10
WRITES_PER_SECOND = 50


def get_new_snapshot_bytes(directory, old_names):
    return sum(
        path.stat().st_size for path in directory.glob("snapshot-0-*") if path.name not in old_names
    )


def pause_uploader(cluster, directory):
    """Repeats with an earlier pause if the bytes in flight have completed the upload, or if a
    stall has moved the primary or left the node of `directory` out of the upload.
    """
    process_ids = {node["name"]: node["pid"] for node in cluster.get_nodes(role="data")}
    for stored_bytes in range(135_000_000, 90_000_000, -5_000_000):
        wait_until(
            lambda: not cluster.get_shard()["is_taking_snapshot"]
            and len(list(directory.glob("snapshot-0-*"))) == 1,
            30,
            "the end of the previous snapshot",
        )
        cluster.write_large_values([0])
        old_names, old_lsn = set(os.listdir(directory)), cluster.get_shard()["snapshot_lsn"]
        reply = cluster.call("KEELKV", "SNAPSHOT", 0)
        uploader = None if isinstance(reply, ErrorReply) else json.loads(reply)["node"]
        if uploader in (None, cluster.get_primary()["node"]) or not poll_until(
            lambda: get_new_snapshot_bytes(directory, old_names) >= stored_bytes, 30
        ):
            cluster.wait_until_healthy()
            continue
        if IS_CONTROL:
            cluster.run_cluster("snapshot")
        os.kill(process_ids[uploader], signal.SIGSTOP)
        if IS_CONTROL or not poll_until(lambda: cluster.get_shard()["snapshot_lsn"] > old_lsn, 5):
            return
        os.kill(process_ids[uploader], signal.SIGCONT)
        cluster.wait_until_healthy()
    raise SetupError("every upload completed before the pause")


def main():
    prefer_memory_file_system()
    settings = (
        "log_nodes.max_disk_size=470MB",
        "log.lease_duration=1s",
        "snapshots.max_write_size_per_second=80MiB",
    )
    with LogCluster(1, *(f"--set={setting}" for setting in settings)) as cluster:
        cluster.write_large_values(range(KEY_COUNT))
        cluster.run_cluster("snapshot")
        cluster.wait_until_healthy()
        directory = cluster.get_log_directory("log-a1")
        pause_uploader(cluster, directory)
        connection = Connection(cluster.get_primary()["address"], 30)
        replies, start_time, refusal_times = collections.Counter(), time.monotonic(), set()
        while (elapsed_s := time.monotonic() - start_time) < 70:
            batch = write_random_values(connection, random.sample(range(KEY_COUNT), BATCH_SIZE))
            replies.update(batch)
            if "OOM" in batch:
                refusal_times.add(int(elapsed_s))
            elif set(batch) != {"OK"}:
                connection = Connection(cluster.get_primary()["address"], 30)
            time.sleep(max(0, start_time + replies.total() / WRITES_PER_SECOND - time.monotonic()))
        print(
            cluster.get_problems(),
            {path.name: path.stat().st_size for path in directory.glob("snapshot-*")},
        )
        refusal_count = len(refusal_times & set(range(50, 70)))
        return (
            refusal_count <= 15,
            (
                f"expected writes to continue, got OOM in {refusal_count} of the last 20 seconds:"
                f" {dict(replies)}"
            ),
        )


run_main(main)
