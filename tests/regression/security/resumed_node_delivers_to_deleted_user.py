"""A deleted user's subscriber gets no new message from a resumed node that reaches no log node.

1. The user `game` subscribes on a replica. Suspend that node, with its clocks stopped. In the
   control, its clocks keep running.
2. Delete the user. After the acknowledgement, kill the log nodes, and resume the node.
3. Publish on another data node until the subscriber is closed. It must get no message.
"""

import os
import signal

from regression.clients.client_helpers import PushConnection
from regression.support.cluster_helpers import Clocks, SmallCluster, call_checked, get_site
from regression.scenario import IS_CONTROL, Connection, run_main, wait_until


def main():
    with Clocks() as clocks, SmallCluster(1, "log.lease_duration=1s") as cluster:
        shard = cluster.get_status()["shards"][0]
        replica, administrator = shard["replicas"][-1], Connection(shard["primary"]["address"], 30)
        pid = cluster.get_pid(replica["node"])
        call_checked(administrator, "ACL", "SETUSER", "game", "on", ">revoked", "&*", "+@all")
        subscriber = PushConnection(replica["address"])
        call_checked(subscriber, "AUTH", "game", "revoked")
        subscriber.send("SUBSCRIBE", "secrets")
        subscriber.get_push(30)
        os.kill(pid, signal.SIGSTOP)
        if not IS_CONTROL:
            clocks.stop_clocks(replica["node"])
        # This keeps the deletion from the sockets of the suspended node.
        cluster.run_local("isolate", get_site(replica["node"]))
        call_checked(administrator, "ACL", "DELUSER", "game")
        cluster.run_local("kill", "log-a1", "log-b1", "log-c1")
        cluster.run_local("heal")
        if not IS_CONTROL:
            clocks.resume_clocks(replica["node"])
        os.kill(pid, signal.SIGCONT)

        def publish_message():
            administrator.call("PUBLISH", "secrets", "newer")
            return subscriber.is_closed or not subscriber.pushes.empty()

        wait_until(publish_message, 60, "the subscriber's end")
        message = subscriber.get_push(0)
    return message is None, f"expected no message; got {message}"


run_main(main)
