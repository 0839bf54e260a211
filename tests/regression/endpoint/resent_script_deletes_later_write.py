"""A cluster endpoint executes a script without keys again, after a later write of its connection.

1. The cluster has one shard. A client of another site's cluster endpoint pipelines a script without
   declared keys, which deletes `result` if that exists, and then `SET result won`.
2. The route from the primary's site to the client's fails in that direction, so both execute, but
   no reply arrives.
3. The endpoint resends them. The script must return 0, and the acknowledged SET must stay.
The control lets no route fail.
"""

from regression.support.endpoint_helpers import (
    CLUSTER_OPTIONS,
    call_checked,
    get_endpoint,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, ErrorReply, SetupError, run_main

SCRIPT = "return redis.call('DEL', ARGV[1])"
# A round misses the trigger if the gateway changes its route before the pipeline is sent.
ROUND_COUNT = 5


def run_round(cluster, key):
    """Returns the two replies and the final value of `key`."""
    cluster.wait_until_healthy()
    primary_site = cluster.get_nodes(name=cluster.get_primary()["node"])[0]["site"]
    client_site = "b" if primary_site != "b" else "c"
    client = Connection(get_endpoint(cluster, client_site), 15)
    observer = Connection(get_endpoint(cluster, primary_site), 15)
    # The first EVAL of a script stores it, and therefore has a record.
    call_checked(client, "EVAL", SCRIPT, 0, key)
    if not IS_CONTROL:
        cluster.run_local("isolate", client_site, "--from", primary_site, "--direction", "inbound")
    send_pipeline(client, [("EVAL", SCRIPT, 0, key), ("SET", key, "won")])
    replies = [client.receive(), client.receive()]
    cluster.run_local("heal")
    return replies, call_checked(observer, "GET", key)


def main():
    acknowledged_count = 0
    with Cluster(1, *CLUSTER_OPTIONS) as cluster:
        for round_index in range(ROUND_COUNT):
            replies, value = run_round(cluster, f"result:{round_index}")
            if isinstance(replies[1], ErrorReply):
                continue
            acknowledged_count += 1
            if value != "won":
                return (
                    False,
                    f"expected replies [0, 'OK'] and the value 'won'; got {replies} and {value!r}",
                )
    if acknowledged_count == 0:
        raise SetupError("no SET was acknowledged")
    return (
        True,
        f"expected and got the value 'won' after each of {acknowledged_count} acknowledged SETs",
    )


run_main(main)
