"""A forced recovery keeps acknowledged writes that reachable replicas hold.

1. Isolate site a, whose primary appends 2,000 records to log-a1 that never commit (the trigger).
2. Write 20 keys through the new primary. Stop site a's nodes before the network heals.
3. Wipe log-b1 and log-c1, start all log nodes, and run `force-recover --accept-data-loss`.
4. Expected: the 20 keys read back, because data-b1 and data-c1 have kept running.
"""

import time

from regression.scenario import IS_CONTROL, Connection, run_main, wait_until
from regression.log.log_faults import LogCluster


def main():
    with LogCluster(1, "--set", "log.lease_duration=1s") as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        cluster.move_primary("data-a1")
        connection = Connection(cluster.get_primary()["address"])
        cluster.run_local("isolate", "a")
        for index in range(0 if IS_CONTROL else 2000):
            connection.send("SET", f"uncommitted:{index}", "value")
        time.sleep(0.5)
        cluster.run_local("kill", "a")
        wait_until(
            lambda: (cluster.get_shard()["primary"] or {}).get("node") in ("data-b1", "data-c1"),
            20,
            "a failover",
        )
        keys = cluster.write_keys("new", 20)
        cluster.wait_until_replicated()
        cluster.run_local("wipe", "log-b1", "log-c1")
        cluster.run_local("heal")
        cluster.run_local("start", "log-a1", "log-b1", "log-c1")
        cluster.force_recovery()
        missing_count = cluster.count_missing_keys(keys)
        print(cluster.get_problems())
        return (
            missing_count == 0,
            f"expected 0 of 20 acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
