"""A pop keeps its element although an outage outlasts server.write_timeout.

1. Pause two log nodes, except in the control.
2. Pop an element through an endpoint, and resume the log nodes after the reply.
3. Expected: the client gets the element, or it is still in its list.
"""

from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main
from regression.support.cluster_helpers import call_checked

KNOWN_ISSUE = "A pop that has timed out can still commit"
# The pop must execute before its primary steps down.
IS_RACE_DEPENDENT = True
PAUSED_NODES = ("log-b1", "log-c1")


def main():
    with HealthyCluster(1, "--set", "log.lease_duration=2s") as cluster:
        client = Connection(cluster.get_status()["sites"][0]["cluster_endpoints"][0], 60)
        call_checked(client, "RPUSH", "queue", "element")
        if not IS_CONTROL:
            cluster.run_local("pause", *PAUSED_NODES)
        reply = client.call("LPOP", "queue")
        cluster.run_local("resume", *PAUSED_NODES)
        cluster.wait_until_healthy()
        length = call_checked(client, "LLEN", "queue")
    return reply == "element" or length == 1, f"got {reply!r}, and the list has {length} elements"


run_main(main)
