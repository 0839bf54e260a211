"""After a resharding, FLUSHALL of redis-py must succeed once the client has fetched the topology.

1. Start six shards, write 300 keys, and reshard to seven (the trigger).
2. Six seconds later, fetch the topology and call `flushall()`. Repeat both after an error.
3. Expected: at most one attempt fails.
"""

from regression.scenario import run_main
from regression.topology.stock_flushall import flush_after_resharding


def main():
    return flush_after_resharding(flushes_before=False)


run_main(main)
