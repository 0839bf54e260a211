"""A script that publishes over 2 GiB through another site's endpoint aborts its primary.

1. `script_timeout` is 60 s, and `max_memory` 16 GiB. The primary needs about 7 GB for this request.
2. A client of an endpoint in another site runs a script that publishes 2,100 messages of 1 MiB. The
   control publishes 21.
3. The script may get any reply, including an error for a limit, but every data node must keep
   running.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, poll_until, run_main

IS_SOAK = True
MESSAGE_COUNT = 21 if IS_CONTROL else 2100
SCRIPT = """
local message = string.rep('x', 1048576)
for _ = 1, tonumber(ARGV[1]) do redis.call('PUBLISH', 'channel', message) end
return 1
"""


def list_stopped_nodes(cluster):
    return [node["name"] for node in cluster.get_nodes(role="data") if node["pid"] is None]


def main():
    with Cluster(
        1,
        "--workers",
        1,
        "--set",
        "data_nodes.max_memory=16GiB",
        "--set",
        "server.script_timeout=60s",
    ) as cluster:
        cluster.wait_until_healthy()
        primary_site = cluster.get_nodes(name=cluster.get_primary()["node"])[0]["site"]
        site = next(site for site in cluster.get_status()["sites"] if site["name"] != primary_site)
        reply = Connection(site["cluster_endpoints"][0], timeout_s=100).call(
            "EVAL", SCRIPT, 1, "key", MESSAGE_COUNT
        )
        stopped_nodes = poll_until(lambda: list_stopped_nodes(cluster), 15) or []
        return (
            not stopped_nodes,
            f"expected no stopped data node, got {stopped_nodes}; the script got {reply!r}",
        )


run_main(main)
