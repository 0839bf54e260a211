"""GLIDE must not resend a blocking pop with its whole timeout, and then discard the element.

1. GLIDE sends `BLPOP jobs 3` to a direct address.
2. After 2 s, the shard is handed over. The control leaves that out.
3. When the call has ended, a producer pushes an element, which must stay in the list.
"""

import time

from regression.clients.stock_clients import BlockingConsumer
from regression.scenario import IS_CONTROL, HealthyCluster, Router, run_keelkv, run_main


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        producer = Router(cluster.get_addresses())
        with BlockingConsumer(cluster.address) as consumer:
            time.sleep(2)
            if not IS_CONTROL:
                run_keelkv(
                    "cluster", "failover", "--address", cluster.address, "--shard", 0, check=False
                )
            consumer.wait_for_elements()
            producer.call("RPUSH", "jobs", "job")
            elements = producer.call("LRANGE", "jobs", 0, -1)
        return elements == ["job"], f"expected ['job'] in the list; got {elements}"


run_main(main)
