"""Contention only delays a transaction whose endpoint's wall clock is ahead.

The clock of data-c1 is an hour ahead for one request, and then two minutes. Sixteen clients of site
a, and one of site c, update the same three keys of different shards. In the control, it is right.
"""

import threading
import time

from regression.scenario import IS_CONTROL, Connection, run_main
from regression.support.cluster_helpers import Clocks, SmallCluster
from regression.support.cross_shard import find_tag

IS_SOAK = True
CLIENT_COUNT = 16
CALL_COUNT = 10


def main():
    with Clocks() as clocks, SmallCluster(3) as cluster:
        addresses = [site["standalone_endpoints"][0] for site in cluster.get_status()["sites"]]
        request = ["MSET", *[word for index in range(3) for word in (find_tag(cluster, index), 1)]]
        client = Connection(addresses[2], 90)
        clocks.set_wall_offset(0 if IS_CONTROL else 3600, "data-c1")
        client.call(*request)
        clocks.set_wall_offset(0 if IS_CONTROL else 120, "data-c1")
        stop_event = threading.Event()

        def send_requests():
            connection = Connection(addresses[0], 60)
            while not stop_event.is_set():
                connection.call(*request)

        threads = [threading.Thread(target=send_requests) for _ in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        time.sleep(1)
        start_time = time.monotonic()
        for index in range(CALL_COUNT):
            if (reply := client.call(*request)) != "OK":
                break
        duration_s = time.monotonic() - start_time
        stop_event.set()
        for thread in threads:
            thread.join()
    return reply == "OK", f"after {duration_s:.1f} s, call {index + 1} got {reply!r}"


run_main(main)
