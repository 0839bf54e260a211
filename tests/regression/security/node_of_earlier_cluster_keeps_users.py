"""Data nodes that are left over from an earlier cluster stop serving its users.

1. Create the user `game`, and restart the data nodes, which raises the system log's epoch.
2. Pause data-b1 and data-c1 (the trigger; the control kills them). Erase the other nodes, and
   create a new cluster.
3. Resume data-c1, and then data-b1, with which it is a majority.
4. Expected: neither accepts the user.
"""

import time

from regression.log.log_faults import LOG_NODES, LogCluster
from regression.scenario import IS_CONTROL, Connection, run_main, wait_until


def main():
    with LogCluster() as cluster:

        def create_cluster():
            cluster.run_cluster("init", "--shards", 1, "--timeout", 5, check=False)
            return cluster.get_shard().get("primary")

        cluster.change_users("SETUSER", "game", "on", ">earlier", "~*", "+@all")
        cluster.restart_data_nodes()
        cluster.wait_until_healthy()
        cluster.run_local("kill" if IS_CONTROL else "pause", "data-b1", "data-c1")
        cluster.run_local("kill", "--reboot", "data-a1", *LOG_NODES)
        cluster.run_local("wipe", *LOG_NODES)
        cluster.run_local("start", "data-a1", *LOG_NODES)
        addresses, cluster.seeds = cluster.seeds, cluster.seeds[:1]
        wait_until(create_cluster, 60, "the new cluster")
        replies = []
        for name, address in (("data-c1", addresses[2]), ("data-b1", addresses[1])):
            cluster.run_local("start" if IS_CONTROL else "resume", name)
            time.sleep(2)
            replies.append(Connection(address, 20).call("AUTH", "game", "earlier"))
        return "OK" not in replies, f"expected refusals of AUTH, got {replies}"


run_main(main)
