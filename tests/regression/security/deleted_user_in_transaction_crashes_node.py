"""Deleting a user closes its connections, and does not stop the node.

1. The user `app` sends MULTI, a script that runs for 600 ms, ACL WHOAMI and EXEC to the primary.
2. While the script runs, an operator sends ACL DELUSER app to another node. The control leaves that
   out.
3. Every data node must still run.
"""

import time

from regression.support.limit_helpers import (
    connect_as,
    get_data_node_pids,
    list_exited_nodes,
    make_busy_script,
    require_reply,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    with Cluster(1) as cluster:
        cluster.wait_until_healthy()
        pids = get_data_node_pids(cluster)
        primary_address, replica_address, _ = cluster.get_addresses()
        operator = Connection(replica_address, 20)
        require_reply(
            operator, "OK", "ACL", "SETUSER", "app", "on", ">secret", "~*", "+@all", "-@dangerous"
        )
        client = connect_as(primary_address, "app", "secret")
        require_reply(client, "OK", "MULTI")
        require_reply(client, "QUEUED", "EVAL", make_busy_script(600), 0)
        require_reply(client, "QUEUED", "ACL", "WHOAMI")
        client.send("EXEC")
        time.sleep(0.1)
        if not IS_CONTROL:
            require_reply(operator, 1, "ACL", "DELUSER", "app")
        reply = client.receive()
        time.sleep(1)
        exited_nodes = list_exited_nodes(pids)
        return (
            not exited_nodes,
            f"expected no data node to exit; exited: {exited_nodes}; EXEC got {reply!r}",
        )


run_main(main)
