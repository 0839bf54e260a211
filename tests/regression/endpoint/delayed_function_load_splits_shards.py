"""A FUNCTION LOAD that its endpoint finishes late leaves a deleted library on a new shard only.

1. FUNCTION LOAD on an endpoint has reached shard 0 of 2 when that endpoint's node, which has no
   copy, is paused. CLIENT PAUSE on shard 1 only makes that moment certain.
2. Another endpoint's FUNCTION DELETE of the library succeeds, and the operator adds a shard. The
   control adds none.
3. The node resumes. Unless the load then gets an error, FCALL must have the same result for keys of
   all shards.
"""

from regression.support.endpoint_helpers import (
    CLUSTER_OPTIONS,
    SLOT_COUNT,
    call_checked,
    call_pipeline,
    find_tag,
    get_endpoint,
    run_cluster_command,
)
from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    ErrorReply,
    SetupError,
    run_main,
    wait_until,
)

LIBRARY = "#!lua name=rewards\nredis.register_function('grant', function() return 'granted' end)"
TAGS = [find_tag(first, first + 1023) for first in range(0, SLOT_COUNT, 1024)]


def find_node_without_copy(status):
    """Returns the name and the cluster endpoint of such a data node."""
    holders = {
        copy["node"]
        for shard in status["shards"]
        for copy in [shard["primary"], *shard["replicas"]]
    }
    for site in status["sites"]:
        for index, endpoint in enumerate(site["cluster_endpoints"], 1):
            if (name := f"data-{site['name']}{index}") not in holders:
                return name, endpoint
    raise SetupError("every data node has a copy")


def has_waiting_request(primary):
    return "blocked_clients:0" not in call_checked(primary, "INFO", "clients")


def main():
    with Cluster(2, *CLUSTER_OPTIONS, "--data-nodes", 3) as cluster:
        node_name, endpoint = find_node_without_copy(cluster.get_status())
        loader, observer = Connection(endpoint, 120), Connection(get_endpoint(cluster, "a"), 30)
        second_primary = Connection(cluster.get_primary(1)["address"], 30)
        call_checked(second_primary, "CLIENT", "PAUSE", 60_000, "WRITE")
        loader.send("FUNCTION", "LOAD", LIBRARY)
        wait_until(lambda: has_waiting_request(second_primary), 20, "the load on shard 1")
        cluster.run_local("pause", node_name)
        wait_until(
            lambda: not has_waiting_request(second_primary),
            30,
            "the end of the paused node's stream",
        )
        call_checked(second_primary, "CLIENT", "UNPAUSE")
        call_checked(observer, "FUNCTION", "DELETE", "rewards")
        if not IS_CONTROL:
            run_cluster_command(cluster, "reshard", "--shards", 3)
        cluster.run_local("resume", node_name)
        load_reply = loader.receive()
        results = call_pipeline(observer, [("FCALL", "grant", 1, tag) for tag in TAGS])
    granted_count = results.count("granted")
    return (
        isinstance(load_reply, ErrorReply) or granted_count in (0, len(TAGS)),
        (
            f"expected the function for all keys or none; the load returned {load_reply!r}, "
            f"and {granted_count} of {len(TAGS)} keys have it"
        ),
    )


run_main(main)
