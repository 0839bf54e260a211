"""A cluster's first change of users holds on a resumed node that reaches no log node.

1. The cluster has no stored user. The control creates one.
2. Suspend a replica's node with its clocks stopped, cut off its site, and kill its log node.
3. Take GET from the user `default`, and resume the node. It must refuse that user's GET.
"""

import os
import signal

from regression.support.cluster_helpers import Clocks, SmallCluster, call_checked, get_site
from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main, wait_until


def main():
    with Clocks() as clocks, SmallCluster(1, "log.lease_duration=1s") as cluster:
        shard = cluster.get_status()["shards"][0]
        replica, administrator = shard["replicas"][-1], Connection(shard["primary"]["address"], 30)
        pid, site = cluster.get_pid(replica["node"]), get_site(replica["node"])
        if IS_CONTROL:
            call_checked(administrator, "ACL", "SETUSER", "game")
        call_checked(administrator, "SET", "key", "secret")
        reader = Connection(replica["address"], 30)
        call_checked(reader, "READONLY")
        wait_until(lambda: reader.call("GET", "key") == "secret", 30, "the replica")
        os.kill(pid, signal.SIGSTOP)
        clocks.stop_clocks(replica["node"])
        cluster.run_local("isolate", site)
        cluster.run_local("kill", f"log-{site}1")
        call_checked(administrator, "ACL", "SETUSER", "default", "-get")
        reader.send("GET", "key")
        clocks.resume_clocks(replica["node"])
        os.kill(pid, signal.SIGCONT)
        reply = reader.receive()
    return isinstance(reply, ErrorReply), f"expected a refusal of GET; got {reply!r}"


run_main(main)
