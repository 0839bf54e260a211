"""Deleting half of the keys frees full log disks, also if they filled before the first snapshot.

1. Pipeline incompressible values until the disks are full. The control stops after 10 MB.
2. Delete every second key.
3. Expected: a write succeeds within 8 s.
"""

from regression.log.log_faults import LogCluster, call_with_retries, write_random_values
from regression.scenario import IS_CONTROL, Connection, Router, poll_until, run_main

KNOWN_ISSUE = "the headroom for a snapshot counts new entries as at most a tenth of the disk"
IS_RACE_DEPENDENT = True
SETTINGS = ["log_nodes.max_disk_size=160MiB", "log.lease_duration=5s", "server.write_timeout=20s"]
BATCH_SIZE = 200


def main():
    with LogCluster(1, *(f"--set={setting}" for setting in SETTINGS)) as cluster:
        connection = Connection(cluster.get_primary()["address"], 60)
        for key_count in range(BATCH_SIZE, 201 if IS_CONTROL else 4001, BATCH_SIZE):
            replies = write_random_values(connection, range(key_count - BATCH_SIZE, key_count))
            if set(replies) != {"OK"}:
                break
        router = Router(cluster.seeds)
        for index in range(0, key_count, 2):
            call_with_retries(router, "DEL", f"key:{index}")
        if poll_until(lambda: router.call("SET", "new", "value") == "OK", 8):
            return True, "the shard takes writes"
        return False, f"expected a write to succeed, got {cluster.get_problems()}"


run_main(main)
