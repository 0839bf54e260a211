"""Data nodes that are left over from an earlier cluster do not confirm each other's users.

1. Restart the data nodes, which raises the system log's epoch. The user `game` connects to data-b1
   and data-c1.
2. Pause both (the trigger; the control kills them). Erase the others, and create a new cluster.
3. Once their leases have ended, resume both at once, while the new log nodes are paused for 1 s.
4. Expected: neither lets the user subscribe.
"""

import time

from regression.log.log_faults import LOG_NODES, LogCluster
from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main, wait_until
from regression.support.cluster_helpers import call_checked

USER_LEASE_S = 10


def main():
    with LogCluster() as cluster:

        def create_cluster():
            cluster.run_cluster("init", "--shards", 1, "--timeout", 5, check=False)
            return cluster.get_shard().get("primary")

        cluster.change_users("SETUSER", "game", "on", ">earlier", "&*", "+@all")
        cluster.restart_data_nodes()
        cluster.wait_until_healthy()
        clients = {"data-c1": Connection(cluster.seeds[2]), "data-b1": Connection(cluster.seeds[1])}
        for client in clients.values():
            call_checked(client, "AUTH", "game", "earlier")
        cluster.run_local("kill" if IS_CONTROL else "pause", "data-b1", "data-c1")
        cluster.run_local("kill", "--reboot", "data-a1", *LOG_NODES)
        cluster.run_local("wipe", *LOG_NODES)
        cluster.run_local("start", "data-a1", *LOG_NODES)
        cluster.seeds = cluster.seeds[:1]
        wait_until(create_cluster, 60, "the new cluster")
        time.sleep(USER_LEASE_S)
        for client in clients.values():
            client.send("SUBSCRIBE", "channel")
        cluster.run_local("pause", *LOG_NODES)
        cluster.run_local("start" if IS_CONTROL else "resume", *clients)
        time.sleep(1)
        cluster.run_local("resume", *LOG_NODES)
        replies = [client.receive() for client in clients.values()]
        is_refused = all(isinstance(reply, ErrorReply) for reply in replies)
        return is_refused, f"expected refusals of SUBSCRIBE, got {replies}"


run_main(main)
