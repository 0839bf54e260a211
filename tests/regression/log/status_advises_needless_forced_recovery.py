"""`status` asks for a forced recovery only if the shard cannot elect a primary by itself.

1. Kill site c (the trigger), and wait until the primaries have excluded log-c1. Write a key.
2. Kill all sites, and start sites b and c. No disk is changed, and nothing reboots.
3. Read `status` until every shard has a primary, for at most 20 s. Run no other command.
4. Expected: no shard that has elected a primary was reported with `needs_forced_recovery`.
"""

import time

from regression.scenario import IS_CONTROL, Cluster, Router, poll_until, run_main
from regression.support.recovery_helpers import (
    get_address_by_site,
    has_all_primaries,
    list_logs,
    wait_for_member_health,
    write_value,
)

IS_SOAK = True


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        router = Router([get_address_by_site(cluster)["a"]])
        if not IS_CONTROL:
            cluster.run_local("kill", "c")
            wait_for_member_health(cluster, "log-c1", {"unreachable"})
        write_value(router, "value")
        time.sleep(3)  # Each copy stores its observations of the log nodes.
        cluster.run_local("kill", "a", "b", "c")
        cluster.run_local("start", "b", "c")
        advised_ids, elected_ids = set(), set()

        def record_status():
            status = cluster.get_status()
            for shard_id, log in zip(["system", "0"], list_logs(status)):
                if log.get("needs_forced_recovery"):
                    advised_ids.add(shard_id)
                if log.get("controller") or log.get("primary"):
                    elected_ids.add(shard_id)
            return has_all_primaries(status)

        poll_until(record_status, 20)
    wrong_ids = sorted(advised_ids & elected_ids)
    return (
        not wrong_ids,
        f"expected no needs_forced_recovery for shards that elect by themselves, got {wrong_ids}",
    )


run_main(main)
