"""ACL DELUSER during that user's SCAN on an endpoint crashes data nodes, up to all of them.

1. A cluster has 150,000 keys. CLIENT PAUSE holds the primaries for 4 s, only to make the order of
   events certain.
2. A user sends `SCAN 0 COUNT 1000000` to an endpoint. Each shard's part is too large for a worker.
3. The operator deletes the user, and gets the reply before the pause ends. The control deletes no
   user.
4. The SCAN may get any reply or none, but every data node must keep running.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, poll_until, run_main
from regression.support.revocation_helpers import fill_keyspace, run_command_across_deletion

KEY_COUNT = 150_000


def list_stopped_nodes(cluster):
    return [node["name"] for node in cluster.get_nodes(role="data") if node["pid"] is None]


def main():
    with Cluster(3, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        site = cluster.get_status()["sites"][0]
        operator = Connection(site["cluster_endpoints"][0], timeout_s=30)
        fill_keyspace(operator, KEY_COUNT)
        run_command_across_deletion(
            cluster,
            operator,
            site["standalone_endpoints"][0],
            ["SCAN", 0, "COUNT", 1_000_000],
            deletes_user=not IS_CONTROL,
        )
        poll_until(lambda: len(list_stopped_nodes(cluster)) == 3, 3)
        stopped_nodes = list_stopped_nodes(cluster)
        return not stopped_nodes, f"expected no stopped data node, got {stopped_nodes}"


run_main(main)
