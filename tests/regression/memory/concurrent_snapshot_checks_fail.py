"""Without replicas, only "a key that does not fit in memory twice" prevents a trim.

1. Stop data-b1 and data-c1, so that four shards have no replica.
2. Fill data-a1 to 85% of `max_memory = "256MiB"` with values of 16 kB, which leaves 38 MiB free.
3. Run `keelkv cluster snapshot` for all shards at once. The control runs it for one shard at a
   time.
4. Repeat that five times, after a write to each shard. The command must trim every log each time.
"""

from regression.scenario import IS_CONTROL, run_keelkv, run_main
from regression.support.snapshot_helpers import MIB, create_cluster, fill_nodes, stop_replicas

KNOWN_ISSUE = "concurrent snapshot checks fail"
IS_SOAK = True
MAX_MEMORY_MIB = 256
SHARD_COUNT = 4
ROUND_COUNT = 5


def main():
    with create_cluster(SHARD_COUNT, MAX_MEMORY_MIB) as cluster:
        stop_replicas(cluster)
        connection = fill_nodes(cluster, 0.85 * MAX_MEMORY_MIB * MIB)
        selections = (
            [["--shard", shard_id] for shard_id in range(SHARD_COUNT)] if IS_CONTROL else [[]]
        )
        for round_index in range(ROUND_COUNT):
            for key_index in range(40):
                connection.call("SET", f"round{key_index}", round_index)
            results = [
                run_keelkv(
                    "cluster", "snapshot", "--address", cluster.address, *selection, check=False
                )
                for selection in selections
            ]
            if errors := [result.stderr.strip() for result in results if result.returncode]:
                break
        return (
            not errors,
            f"expected exit status 0, because no key exceeds 16 kB; the errors were {errors}",
        )


run_main(main)
