"""On a full node, the resend of a request across shards gets the reply that its token has stored.

1. Send INCR with a token of another shard. In the control, the token has the key's hash tag.
2. Fill the memory, and use up its margin with deletions that have tokens.
3. Resend the request. Expected: its first reply.
"""

from regression.scenario import IS_CONTROL, ErrorReply, SetupError, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint, fill_shard, find_tag


def use_up_margin(client, tag):
    for batch_index in range(1000):
        for index in range(100):
            client.send("IDEMPOTENT", f"{tag}{batch_index}:{index}", "DEL", tag + "missing")
        if isinstance([client.receive() for _ in range(100)][-1], ErrorReply):
            return
    raise SetupError("100,000 tokens have not used up the margin")


def main():
    with SmallCluster(2, "data_nodes.max_memory=128MiB") as cluster:
        client = connect_to_endpoint(cluster)
        tag = find_tag(cluster, 0)
        token_tag = tag if IS_CONTROL else find_tag(cluster, 1)
        request = ["IDEMPOTENT", token_tag + "payment", "INCR", tag + "counter"]
        first_reply = call_checked(client, *request)
        for shard_index in [0, 1] * 4:
            fill_shard(cluster, shard_index)
        use_up_margin(client, token_tag)
        reply = client.call(*request)
    return reply == first_reply, f"expected the first reply {first_reply}, got {reply!r}"


run_main(main)
