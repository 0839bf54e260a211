"""A script across shards can empty a hash with just expired fields, and reuse its name.

1. A hash on shard 1 has a deadline, one permanent field, and 5,000 fields with one short deadline.
2. Just after that deadline, a script whose home is shard 0 deletes the permanent field, and so the
   hash. It then creates the key again: as a hash in the first case, and as a list in the second.
   In the control, the script first waits until the sweep has deleted the expired fields.
3. Expected: the new hash has no deadline, the list is readable, and the archive can be restored.
"""

import time

from regression.backup.backup_helpers import Archive
from regression.scenario import IS_CONTROL, run_keelkv, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint, find_tag

FIELD_COUNT = 5000
SCRIPT = """
redis.call('INCR', KEYS[1])
redis.call('HDEL', KEYS[2], 'permanent')
redis.call(ARGV[1], KEYS[2], 'a', 'b')
return redis.call('TTL', KEYS[2])
"""


def replace_hash(client, home_key, key, command_name):
    call_checked(client, "HSET", key, "permanent", 1)
    call_checked(client, "EXPIRE", key, 1000)
    deadline_ms = int(time.time() * 1000) + 1000
    fields = [word for index in range(FIELD_COUNT) for word in (f"field{index}", 1)]
    call_checked(client, "HSETEX", key, "PXAT", deadline_ms, "FIELDS", FIELD_COUNT, *fields)
    time.sleep(max(deadline_ms / 1000 - time.time(), 0) + (3 if IS_CONTROL else 0.003))
    return call_checked(client, "EVAL", SCRIPT, 2, home_key, key, command_name)


def main():
    with SmallCluster(2) as cluster, Archive(cluster) as archive:
        client = connect_to_endpoint(cluster, timeout_s=10)
        home_key, tag = find_tag(cluster, 0) + "counter", find_tag(cluster, 1)
        replies = [
            replace_hash(client, home_key, tag + "hash", "HSET"),
            client.call("TTL", tag + "hash"),
            replace_hash(client, home_key, tag + "list", "RPUSH"),
            client.call("LRANGE", tag + "list", 0, -1),
        ]
        archive.run_backup_once()
        check = run_keelkv("restore", *archive.options, "--check", check=False)
    expected = [-1, -1, -1, ["a", "b"]]
    return (
        replies == expected and check.returncode == 0,
        f"expected {expected} and a restorable archive; got {replies}, and restore --check has"
        f" exited with {check.returncode}: {check.stderr.strip()[-200:]}",
    )


run_main(main)
