"""On an endpoint, a waiting FLUSHALL executes after the deletion of its user was acknowledged.

1. A cluster has 1,000 keys, and CLIENT PAUSE holds the primaries for 4 s.
2. A user sends FLUSHALL to an endpoint. The control sends `DEL player:0`, which the primary
   refuses.
3. The operator deletes the user, and gets the reply before the pause ends.
4. The command must not execute, so all keys must remain.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.support.revocation_helpers import fill_keyspace, run_command_across_deletion

KEY_COUNT = 1000


def main():
    with Cluster(3, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        site = cluster.get_status()["sites"][0]
        operator = Connection(site["cluster_endpoints"][0], timeout_s=30)
        fill_keyspace(operator, KEY_COUNT)
        command = ["DEL", "player:0"] if IS_CONTROL else ["FLUSHALL"]
        reply = run_command_across_deletion(
            cluster, operator, site["standalone_endpoints"][0], command, deletes_user=True
        )
        key_count = operator.call("DBSIZE")
        return (
            key_count == KEY_COUNT,
            f"expected {KEY_COUNT} keys, got {key_count}; {command[0]} got {reply!r}",
        )


run_main(main)
