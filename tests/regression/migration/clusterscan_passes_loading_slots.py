"""In a live migration, a scan that reaches a loading slot gets LOADING.

1. `import --follow` copies a Valkey cluster of two shards into one shard. The second snapshot is
   slow.
2. A client runs CLUSTERSCAN to its end. It must get all 2,000 keys of the source, or an error.
Control: the client uses SCAN.
"""

from regression.scenario import IS_CONTROL, Cluster, ErrorReply, run_main
from regression.support.operator_helpers import CLUSTER_ENDPOINT, SourceCluster, call_once


def main():
    command = "SCAN" if IS_CONTROL else "CLUSTERSCAN"
    with Cluster(1, "--workers", 1) as cluster, SourceCluster(cluster.directory) as source:
        source.start_import_with_slow_second_shard()
        expected_count = sum(map(len, source.keys))
        cursor, keys = "0", set()
        for _ in range(20_000):
            page = call_once(CLUSTER_ENDPOINT, command, cursor, "COUNT", 5000)
            if isinstance(page, ErrorReply):
                return True, f"expected {expected_count} keys or an error; {command} got {page}"
            cursor = page[0]
            keys.update(page[1])
            if cursor == "0":
                break
    return (
        len(keys) == expected_count,
        f"expected {expected_count} keys or an error; {command} ended with {len(keys)}",
    )


run_main(main)
