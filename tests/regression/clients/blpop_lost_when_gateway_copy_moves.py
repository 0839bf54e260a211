"""A planned move of a gateway's copy answers its blocked clients with UNCERTAIN, and loses their
elements.

1. Each site has two data nodes, and the sites are 5 ms apart. The primary is in site a.
2. 900 consumers send one BLPOP each to site b's gateway. A producer pushes one element every 6 ms
   to the primary.
3. `cluster remove-node` moves the gateway's copy to the site's other node. The control leaves that
   out.
4. Each acknowledged element must have reached a consumer or be in the list, and no consumer may get
   UNCERTAIN.
"""

import concurrent.futures
import time

from regression.clients.client_helpers import get_site_address, hand_over_shard
from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    ErrorReply,
    SetupError,
    run_keelkv,
    run_main,
)


CONSUMER_COUNT = 900


def main():
    with Cluster(1, "--workers", 1, "--data-nodes", 2, "--site-delay-ms", 5) as cluster:
        hand_over_shard(cluster, "data-a1")
        replicas = cluster.get_status()["shards"][0]["replicas"]
        gateway_node = next(
            replica["node"] for replica in replicas if replica["node"].startswith("data-b")
        )
        host, port = Connection(get_site_address(cluster, "b")).call("CLUSTER", "SLOTS")[0][2][:2]
        consumers = [Connection(f"{host}:{port}") for _ in range(CONSUMER_COUNT)]
        for consumer in consumers:
            consumer.send("BLPOP", "jobs", 0)
        time.sleep(1)
        producer = Connection(cluster.get_primary()["address"])
        with concurrent.futures.ThreadPoolExecutor() as pool:
            removal = (
                None
                if IS_CONTROL
                else pool.submit(
                    run_keelkv,
                    "cluster",
                    "remove-node",
                    "--address",
                    cluster.address,
                    "--name",
                    gateway_node,
                )
            )
            for index in range(CONSUMER_COUNT):
                producer.send("RPUSH", "jobs", index)
                time.sleep(0.006)
            if removal:
                removal.result()
        if not all(isinstance(producer.receive(), int) for _ in range(CONSUMER_COUNT)):
            raise SetupError("an RPUSH failed")
        replies = [consumer.receive() for consumer in consumers]
        delivered = {reply[1] for reply in replies if isinstance(reply, list)}
        uncertain_count = sum(
            isinstance(reply, ErrorReply) and reply.startswith("UNCERTAIN") for reply in replies
        )
        remaining = set(producer.call("LRANGE", "jobs", 0, -1))
        lost = set(map(str, range(CONSUMER_COUNT))) - delivered - remaining
        return (
            not lost and not uncertain_count,
            (
                f"expected each of {CONSUMER_COUNT} elements at a consumer or in the list;"
                f" {len(delivered)} delivered, {len(remaining)} in the list, {len(lost)} lost, and"
                f" {uncertain_count} consumers got UNCERTAIN"
            ),
        )


run_main(main)
