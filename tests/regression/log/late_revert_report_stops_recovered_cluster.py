"""A cluster that `force-recover` has recovered keeps serving when the lost site returns.

1. Kill site c and data-b1. Take an image of log-b1. Site a commits 1,000 writes with log-b1.
2. Kill site a and log-b1, restore the image (the trigger), and start log-b1 and site c.
3. Run `force-recover --accept-data-loss`, and write `SET key new`.
4. Start data-a1, which remembers the state of log-b1 before the revert, and then log-a1 and
   data-b1.
5. Expected: with all six nodes running, GET returns "new" and a write succeeds within 30 s.
"""

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Router,
    poll_until,
    run_keelkv,
    run_main,
    wait_until,
)
from regression.support.recovery_helpers import (
    MachineImage,
    get_address_by_site,
    try_write,
    wait_for_member_health,
    write_value,
)

IS_SOAK = True
WRITE_COUNT = 1000


def has_reported_all_writes(cluster):
    shard = cluster.get_status()["shards"][0]
    member = next(member for member in shard["log_members"] if member["node"] == "log-b1")
    return member["last_lsn"] >= WRITE_COUNT


def has_copy_on_site_a(cluster):
    copies = [
        copy
        for shard in cluster.get_status()["shards"]
        for copy in [shard["primary"], *shard["replicas"]]
    ]
    return any(copy and copy["node"] == "data-a1" for copy in copies)


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        address_by_site = get_address_by_site(cluster)
        addresses = list(address_by_site.values())
        router = Router([address_by_site["a"]])
        cluster.run_local("kill", "--reboot", "data-b1", "data-c1")
        cluster.run_local("kill", "log-c1")
        write_value(router, "old")
        wait_for_member_health(cluster, "log-b1", {"voting"})
        image = MachineImage(cluster, "log-b1")
        for index in range(WRITE_COUNT):
            write_value(router, index)
        wait_until(lambda: has_reported_all_writes(cluster), 30, "log-b1 to report every write")
        cluster.run_local("kill", "a", "log-b1")
        if not IS_CONTROL:
            image.restore_machine()
        cluster.run_local("start", "log-b1", "c")
        wait_until(
            lambda: (cluster.get_status().get("cluster") or {}).get("needs_forced_recovery"),
            30,
            "status to advise force-recover",
        )
        run_keelkv(
            "cluster", "force-recover", "--accept-data-loss", "--address", address_by_site["c"]
        )
        write_value(Router([address_by_site["c"]]), "new")
        wait_for_member_health(cluster, "log-b1", {"voting"})

        cluster.run_local("start", "data-a1")
        poll_until(lambda: has_copy_on_site_a(cluster), 10)
        # A primary outlasts the loss of its majority by about 1.2 s.
        poll_until(lambda: not try_write(addresses), 5)
        cluster.run_local("start", "log-a1", "data-b1")
        if not poll_until(lambda: try_write(addresses), 30):
            messages = [problem["message"] for problem in cluster.get_status()["problems"]]
            return (
                False,
                f"expected a write to succeed within 30 s with all nodes running, got {messages}",
            )
        reply = Router(addresses).call("GET", "key")
    return reply == "new", f"expected 'new', got {reply!r}"


run_main(main)
