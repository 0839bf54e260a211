"""Blocked pops keep their elements while their endpoint's data node is paused for 20 s.

1. Twelve clients send BLPOP without a timeout to the endpoint of a node that lacks the primary.
2. That node is paused. Another client supplies twelve elements of 500 kB, which the pops take. The
   control's elements have 1 kB.
3. The node resumes after 20 s.
4. Expected: each element reaches a client, or is still in the list.
"""

import os
import signal
import time

from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import find_tag

IS_SOAK = True
CONSUMER_COUNT = 12
ELEMENT_BYTES = 1000 if IS_CONTROL else 500_000
PAUSE_DURATION_S = 20


def main():
    with SmallCluster(4, "data_nodes.max_memory=256MiB") as cluster:
        sites = cluster.get_status()["sites"]
        primary, tag = cluster.get_primary(0), find_tag(cluster, 0)
        site = next(site for site in sites if site["name"] != primary["node"][5])
        pid = cluster.get_pid(f"data-{site['name']}1")
        client = Connection(primary["address"], 60)
        for _ in range(CONSUMER_COUNT):
            call_checked(client, "RPUSH", f"{tag}staged", os.urandom(ELEMENT_BYTES))
        consumers = [Connection(site["cluster_endpoints"][0], 5) for _ in range(CONSUMER_COUNT)]
        for consumer in consumers:
            consumer.send("BLPOP", f"{tag}jobs", 0)
        time.sleep(1)
        os.kill(pid, signal.SIGSTOP)
        call_checked(client, "RENAME", f"{tag}staged", f"{tag}jobs")
        time.sleep(PAUSE_DURATION_S)
        os.kill(pid, signal.SIGCONT)
        replies = [consumer.receive() for consumer in consumers]
        length = call_checked(client, "LLEN", f"{tag}jobs")
    errors = [reply for reply in replies if isinstance(reply, ErrorReply)]
    lost_count = len(errors) - length
    return lost_count == 0, f"{lost_count} of {CONSUMER_COUNT} elements are lost: {set(errors)}"


if __name__ == "__main__":
    run_main(main)
