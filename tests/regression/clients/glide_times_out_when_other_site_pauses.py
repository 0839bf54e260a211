"""GLIDE with its defaults gets timeouts when a data node of another site pauses again and again.

1. The sites are 1 ms apart. GLIDE increments counters through site b's address.
2. Eight times, the shard is handed to data-a1, which is then paused for 1 s. The control leaves the
   pauses out.
3. No request may fail.
"""

import signal
import time

from regression.clients.client_helpers import get_site_addresses, hand_over_shard, send_signal
from regression.scenario import IS_CONTROL, Cluster, run_main
from regression.clients.stock_clients import CounterClient


KNOWN_ISSUE = "glide times out when other site pauses"
IS_RACE_DEPENDENT = True
PAUSE_COUNT = 8


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        with CounterClient(
            "glide", get_site_addresses(cluster, "b")[:1], [f"counter{index}" for index in range(4)]
        ) as client:
            failure_counts = []
            for _ in range(PAUSE_COUNT):
                hand_over_shard(cluster, "data-a1")
                if not IS_CONTROL:
                    send_signal(cluster, "data-a1", signal.SIGSTOP)
                time.sleep(1)
                send_signal(cluster, "data-a1", signal.SIGCONT)
                client.wait_for_progress(30)
                failure_counts.append(client.count_failures() - sum(failure_counts))
            return (
                not any(failure_counts),
                (
                    f"expected no failed request; got {failure_counts} in the {PAUSE_COUNT} "
                    f"pauses, last error: {client.get_last_error()}"
                ),
            )


run_main(main)
