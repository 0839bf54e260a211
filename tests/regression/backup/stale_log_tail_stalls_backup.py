"""The archive is one to two intervals behind while two sites work.

1. A backup runs, and reaches all three sites. The primary's site is cut off from the other two
   during a burst of writes.
2. A new primary in another site acknowledges a write.
3. Within 20 s, a time after that write must be restorable.
The control sends no burst.
"""

import threading
import time

from regression.backup.backup_helpers import Archive, call_checked
from regression.scenario import IS_CONTROL, Cluster, Connection, Router, poll_until, run_main


def send_writes(address, is_stopped):
    connection = Connection(address)
    while not is_stopped.wait(0.005):
        for _ in range(50):
            connection.send("INCR", "burst")


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive, archive.run_backup():
        archive.wait_until_archived()
        other_addresses, is_stopped = cluster.get_addresses()[1:], threading.Event()
        if not IS_CONTROL:
            threading.Thread(
                target=send_writes, args=(cluster.address, is_stopped), daemon=True
            ).start()
        time.sleep(0.2 + 2 * IS_CONTROL)
        cluster.run_local("isolate", "a")
        time.sleep(0.2)
        is_stopped.set()
        time.sleep(2)
        call_checked(Router(other_addresses), "SET", "key", "value")
        write_time = time.time()
        is_archived = poll_until(lambda: archive.get_times()["latest"] > write_time, 20)
        lag_s = time.time() - archive.get_times()["latest"]
    return bool(is_archived), f"expected a lag of at most 0.2 s; got {lag_s:.1f} s"


run_main(main)
