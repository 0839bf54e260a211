"""After a resharding, FLUSHALL of redis-py fails only once, also if the client has used it before.

1. Start six shards, call `flushall()`, write 300 keys, and reshard to seven (the trigger).
2. Six seconds later, fetch the topology and call `flushall()`. Repeat both after an error.
3. Expected: at most one attempt fails.
"""

from regression.scenario import run_main
from regression.topology.stock_flushall import flush_after_resharding

KNOWN_ISSUE = "repeated FLUSHALL fails once per shard"


def main():
    return flush_after_resharding(flushes_before=True)


run_main(main)
