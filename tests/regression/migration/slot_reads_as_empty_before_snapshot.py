"""A slot whose source shard has yet to begin its snapshot gets LOADING.

1. `import --follow` copies a Valkey cluster of two shards. One is loaded, and the other delays its
   snapshot (not with --control).
2. GET of a key of that shard, and a SCAN of all keys, must return complete results or LOADING.
"""

from regression.scenario import IS_CONTROL, Cluster, ErrorReply, run_main
from regression.support.operator_helpers import (
    CLUSTER_ENDPOINT,
    SourceCluster,
    call_checked,
    call_once,
)


def main():
    with Cluster(1, "--workers", 1) as cluster, SourceCluster(cluster.directory) as source:
        if not IS_CONTROL:
            call_checked(source.ADDRESSES[1], "CONFIG", "SET", "repl-diskless-sync-delay", 170)
        source.start_import()
        for shard_index in range(2 if IS_CONTROL else 1):
            source.wait_until_loaded(shard_index)
        value = call_once(CLUSTER_ENDPOINT, "GET", source.keys[1][0])
        page = call_once(CLUSTER_ENDPOINT, "SCAN", 0, "COUNT", 100_000)
    if IS_CONTROL:
        return value == source.VALUE and len(page[1]) == 2000, "expected the value and all keys"
    codes = [reply.split()[0] if isinstance(reply, ErrorReply) else None for reply in (value, page)]
    return codes == ["LOADING"] * 2, f"expected LOADING for GET and SCAN; got {codes}"


run_main(main)
