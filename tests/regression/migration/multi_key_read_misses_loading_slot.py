"""In a live migration, a read of a key in a loading slot gets LOADING.

1. `import --follow` copies a Valkey cluster of two shards into one shard. The second snapshot is
   slow.
2. On an endpoint, MGET and EXISTS name one key of the loaded source shard, then one of the loading
   one.
3. Both keys have always existed on the source, so each command must report both, or get an error.
Control: the key of the loading slot is the first argument.
"""

from regression.scenario import IS_CONTROL, Cluster, ErrorReply, run_main
from regression.support.operator_helpers import STANDALONE_ENDPOINT, SourceCluster, call_once


def main():
    with Cluster(1, "--workers", 1) as cluster, SourceCluster(cluster.directory) as source:
        source.start_import_with_slow_second_shard()
        loaded_key = source.keys[0][0]
        missing_count = wrong_count = 0
        for loading_key in source.keys[1][:100]:
            keys = [loading_key, loaded_key] if IS_CONTROL else [loaded_key, loading_key]
            values = call_once(STANDALONE_ENDPOINT, "MGET", *keys)
            missing_count += not isinstance(values, ErrorReply) and None in values
            key_count = call_once(STANDALONE_ENDPOINT, "EXISTS", *keys)
            wrong_count += not isinstance(key_count, ErrorReply) and key_count != 2
    return (
        missing_count + wrong_count == 0,
        (
            f"expected both keys or LOADING; {missing_count} of 100 MGET had a nil, and"
            f" {wrong_count} of 100 EXISTS returned 1"
        ),
    )


run_main(main)
