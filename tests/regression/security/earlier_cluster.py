"""Data nodes of an earlier cluster that were suspended with their clocks accept none of its users.

1. Create the user `game`, and connect to data-b1 and data-c1.
2. Suspend both with their clocks (the trigger; in the control, their clocks keep running). Erase
   the other nodes, and create a new cluster.
3. Send AUTH to both, and resume them at once, while the new log nodes are paused.
4. Expected: neither accepts the password.
"""

import os
import signal
import time

from regression.log.log_faults import LOG_NODES, LogCluster
from regression.scenario import IS_CONTROL, Connection, ErrorReply, wait_until
from regression.support.cluster_helpers import Clocks, call_checked

USER_LEASE_S = 10
# The log nodes of a new cluster have learned its ID within this time.
CLUSTER_ID_DELAY_S = 3
SUSPENDED_NODES = ("data-b1", "data-c1")


def send_signal(pids, signal_number):
    for pid in pids:
        os.kill(pid, signal_number)


def authenticate_after_suspension(log_pause_s):
    with Clocks() as clocks, LogCluster() as cluster:

        def create_cluster():
            cluster.run_cluster("init", "--shards", 1, "--timeout", 5, check=False)
            return cluster.get_shard().get("primary")

        cluster.change_users("SETUSER", "game", "on", ">earlier", "&*", "+@all")
        clients = [Connection(address, 10) for address in cluster.seeds[1:]]
        for client in clients:
            call_checked(client, "AUTH", "game", "earlier")
        data_pids = [cluster.get_node(name)["pid"] for name in SUSPENDED_NODES]
        cluster.run_local("pause", *SUSPENDED_NODES)
        if not IS_CONTROL:
            clocks.stop_clocks(*SUSPENDED_NODES)
        cluster.run_local("kill", "--reboot", "data-a1", *LOG_NODES)
        cluster.run_local("wipe", *LOG_NODES)
        cluster.run_local("start", "data-a1", *LOG_NODES)
        cluster.seeds = cluster.seeds[:1]
        wait_until(create_cluster, 60, "the new cluster")
        log_pids = [node["pid"] for node in cluster.get_nodes(role="log")]
        time.sleep(USER_LEASE_S if IS_CONTROL else CLUSTER_ID_DELAY_S)
        if not IS_CONTROL:
            clocks.resume_clocks(*SUSPENDED_NODES)
        for client in clients:
            client.send("AUTH", "game", "earlier")
        send_signal(log_pids, signal.SIGSTOP)
        send_signal(data_pids, signal.SIGCONT)
        time.sleep(log_pause_s)
        send_signal(log_pids, signal.SIGCONT)
        replies = [client.receive() for client in clients]
        is_refused = all(isinstance(reply, ErrorReply) for reply in replies)
        return is_refused, f"expected refusals of AUTH, got {replies}"
