"""A request across shards delays no other client of its endpoint's worker by 50 ms.

1. A client sends MGET with a million keys of three shards. In the control, it has 100 keys.
2. Another client of that endpoint sends PING meanwhile.
"""

from regression.scenario import IS_CONTROL, run_main
from regression.store.store_helpers import LatencyProbe
from regression.support.cluster_helpers import SmallCluster, call_checked
from regression.support.cross_shard import connect_to_endpoint

KNOWN_ISSUE = "The endpoint's worker plans a request and merges its replies in one step each"
IS_RACE_DEPENDENT = True


def main():
    keys = [f"key{index}" for index in range(100 if IS_CONTROL else 1_000_000)]
    with SmallCluster(3, "log.lease_duration=5s", "server.write_timeout=30s") as cluster:
        client = connect_to_endpoint(cluster)
        client.send("MGET", *keys)
        probe = LatencyProbe(connect_to_endpoint(cluster), "PING")
        # Parsing the reply would delay the probe's thread.
        client.stream.peek(1)
        latency_s = probe.stop()
        reply = client.receive()
        call_checked(client, "PING")
    is_answered = reply == [None] * len(keys)
    return is_answered and latency_s < 0.05, f"PING took {latency_s:.2f} s; answered: {is_answered}"


run_main(main)
