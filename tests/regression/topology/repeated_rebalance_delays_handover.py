"""`rebalance` "hands the primaries over at once, except to a slow copy".

1. Restart a data node that is not the controller, and run `keelkv cluster rebalance`, which returns
   its shard.
2. Do that five times in all. Every handover succeeds. The control does it once.
3. The last `rebalance` must end within 15 s, which is three times the least interval between a
   shard's handovers.
"""

import time

from regression.scenario import IS_CONTROL, Cluster, run_keelkv, run_main, wait_until

IS_SOAK = True
MAX_DURATION_S = 15


def get_primary_nodes(cluster):
    return [(shard["primary"] or {}).get("node") for shard in cluster.get_status()["shards"]]


def main():
    with Cluster(3, "--workers", 1, "--set", "controller.spread_primaries=false") as cluster:
        controller = wait_until(
            lambda: cluster.get_status()["cluster"]["controller"], 20, "a controller"
        )
        node = next(name for name in get_primary_nodes(cluster) if name != controller)
        addresses = ",".join(cluster.get_addresses())
        durations_s = []
        for _ in range(1 if IS_CONTROL else 5):
            cluster.run_local("kill", node)
            wait_until(lambda: not {None, node} & set(get_primary_nodes(cluster)), 20, "a failover")
            cluster.run_local("start", node)
            cluster.wait_until_healthy()
            start_time = time.monotonic()
            run_keelkv("cluster", "rebalance", "--address", addresses)
            durations_s.append(round(time.monotonic() - start_time, 1))
            if durations_s[-1] > MAX_DURATION_S:
                break
        return (
            durations_s[-1] <= MAX_DURATION_S,
            f"expected each rebalance to end within {MAX_DURATION_S} s; they took {durations_s} s",
        )


run_main(main)
