"""Pops through an endpoint drain a queue that has filled the log disks.

1. The log disks have 256 MiB. Fill them with elements of 900 kB on one of two shards.
2. Pop them through an endpoint. The control uses the direct address, which stores no replies.
3. Expected: the queue is drained, and no pop is refused for 10 s.
"""

import os
import time

from regression.scenario import IS_CONTROL, Connection, ErrorReply, HealthyCluster, run_main
from regression.support.cluster_helpers import call_checked
from regression.support.cross_shard import find_tag

ELEMENT_BYTES = 900_000
FILL_REFUSAL_DURATION_S = 2
POP_REFUSAL_DURATION_S = 10


def repeat_until_refused(connection, make_command, refusal_duration_s):
    """Also returns after a null reply."""
    success_time = time.monotonic()
    while time.monotonic() - success_time < refusal_duration_s:
        reply = connection.call(*make_command())
        if reply is None:
            return
        if isinstance(reply, ErrorReply):
            time.sleep(0.1)
        else:
            success_time = time.monotonic()


def main():
    options = ("--set", "log_nodes.max_disk_size=256MiB", "--set", "server.write_timeout=20s")
    with HealthyCluster(2, "--workers", 1, *options) as cluster:
        endpoint = Connection(cluster.get_status()["sites"][0]["cluster_endpoints"][0], 60)
        key = find_tag(cluster, 0)
        repeat_until_refused(
            endpoint, lambda: ("RPUSH", key, os.urandom(ELEMENT_BYTES)), FILL_REFUSAL_DURATION_S
        )
        pushed_count = call_checked(endpoint, "LLEN", key)
        consumer = Connection(cluster.get_primary(0)["address"], 60) if IS_CONTROL else endpoint
        repeat_until_refused(consumer, lambda: ("LPOP", key), POP_REFUSAL_DURATION_S)
        length = call_checked(endpoint, "LLEN", key)
    return length == 0, f"expected an empty queue, got {length} of {pushed_count} elements"


run_main(main)
