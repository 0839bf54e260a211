"""A move waits if it would fill a node beyond 90% of its memory, and resident memory stays within
110%.

1. With `max_memory` 400 MiB, store 210 MiB in one shard, of which six sevenths have one hash tag.
   The control spreads all of it over the slots.
2. Run `reshard --shards 2` for up to 60 s, while a client overwrites one small key.
3. The move may finish, or wait with a problem in `status`, which is then watched for 10 s. No node
   may exceed 440 MiB, and no write may get OOM.
4. Delete the keys with the hash tag, 100 at a time. The resharding must then finish.
"""

from regression.scenario import run_main
from regression.topology.large_slot_move import check_large_slot_move


def main():
    return check_large_slot_move(keys_per_deletion=100)


run_main(main)
