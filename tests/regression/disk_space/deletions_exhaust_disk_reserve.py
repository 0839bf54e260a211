"""On full disks, deleting data frees space through a snapshot, and writes then resume.

1. Log disks of 64 MiB. A client adds keys `{tag}:seen:<64 hex digits>` with the value 1 until it
   gets only OOM.
2. It deletes the older three quarters in a pipeline, and repeats a refused DEL. The control pauses
   between commands.
3. Within 60 s, every DEL must have succeeded, and then a SET too, without FLUSHALL.
"""

import os
import time

from regression.support.cluster_helpers import SmallCluster
from regression.scenario import IS_CONTROL, Connection, ErrorReply, SetupError, poll_until, run_main


BATCH_SIZE = 500


def fill_disks(connection):
    """Returns the batches of keys that were stored before 5 s of refusals."""
    batches, success_time, deadline = [], time.monotonic(), time.monotonic() + 80
    while time.monotonic() < success_time + 5:
        if time.monotonic() > deadline:
            raise SetupError("the disks were not full within 80 s")
        keys = [f"{{tag}}:seen:{os.urandom(32).hex()}" for _ in range(BATCH_SIZE)]
        if connection.call("MSET", *(word for key in keys for word in (key, 1))) == "OK":
            batches.append(keys)
            success_time = time.monotonic()
        else:
            time.sleep(0.05)
    return batches


def main():
    with SmallCluster(1, "log_nodes.max_disk_size=64MiB", "log.lease_duration=2s") as cluster:
        connection = Connection(cluster.get_primary()["address"], 20)
        batches = fill_disks(connection)
        pending_batches, deadline, last_error = (
            batches[: len(batches) * 3 // 4],
            time.monotonic() + 60,
            None,
        )
        batch_count, window_size = len(pending_batches), 1 if IS_CONTROL else 32
        while pending_batches and time.monotonic() < deadline:
            window, pending_batches = pending_batches[:window_size], pending_batches[window_size:]
            for keys in window:
                connection.send("DEL", *keys)
            for keys in window:
                if isinstance(reply := connection.receive(), ErrorReply):
                    last_error = reply
                    pending_batches.append(keys)
                    time.sleep(0.005)
            time.sleep(0.03 if IS_CONTROL else 0)
        is_writable = bool(poll_until(lambda: connection.call("SET", "key", 1) == "OK", 15))
        print([problem["message"][:200] for problem in cluster.get_status()["problems"]])
    return (
        is_writable and not pending_batches,
        (
            f"expected every DEL and then SET to succeed; {len(pending_batches)} of"
            f" {batch_count} DEL commands are still refused, SET"
            f" {'succeeds' if is_writable else 'is refused'}, and the last error is"
            f" {str(last_error)[:80]!r}"
        ),
    )


run_main(main)
