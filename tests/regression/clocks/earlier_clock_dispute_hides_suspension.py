"""A revocation holds on a resumed node whose site was cut off before the suspension.

1. The wall clock of a replica's node is 20 ms ahead. The control leaves that out.
2. Cut off its site. 4 s later, suspend the node, with its clocks stopped.
3. Delete the user `game`. After the acknowledgement, the user sends GET and PUBLISH.
4. The node resumes, and reaches the log node of its site. It must refuse both requests.
"""

import os
import signal
import time

from regression.support.cluster_helpers import Clocks, SmallCluster, call_checked, get_site
from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main

REQUESTS = [("GET", "key"), ("PUBLISH", "channel", "revoked")]


def main():
    with Clocks() as clocks, SmallCluster(1, "log.lease_duration=1s") as cluster:
        shard = cluster.get_status()["shards"][0]
        replica, administrator = shard["replicas"][-1], Connection(shard["primary"]["address"], 30)
        pid = cluster.get_pid(replica["node"])
        call_checked(administrator, "ACL", "SETUSER", "game", "on", ">revoked", "~*", "&*", "+@all")
        call_checked(administrator, "SET", "key", "secret")
        connections = [Connection(replica["address"]) for _ in REQUESTS]
        for connection in connections:
            call_checked(connection, "AUTH", "game", "revoked")
            call_checked(connection, "READONLY")
        if not IS_CONTROL:
            clocks.set_wall_offset(0.02, replica["node"])
        time.sleep(1)
        cluster.run_local("isolate", get_site(replica["node"]))
        time.sleep(4)
        os.kill(pid, signal.SIGSTOP)
        clocks.stop_clocks(replica["node"])
        time.sleep(3)  # Until its log connections time out, the deletion would reach its sockets.
        call_checked(administrator, "ACL", "DELUSER", "game")
        for connection, request in zip(connections, REQUESTS):
            connection.send(*request)
        clocks.resume_clocks(replica["node"])
        os.kill(pid, signal.SIGCONT)
        replies = [connection.receive() for connection in connections]
    return (
        all(isinstance(reply, ErrorReply) for reply in replies),
        f"expected refusals of GET and PUBLISH; got {replies}",
    )


run_main(main)
