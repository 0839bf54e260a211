"""A restored cluster has no token of a write that it lacks.

1. A player has 1,000 gold at --time, and is then paid 100 with a token.
2. A FLUSHALL empties the cluster, and `keelkv restore` loads --time into the same cluster, without
   --replace.
3. A resend of the payment must apply, unless the restore was refused.
The control restores into a new cluster.
"""

from regression.backup.backup_helpers import Archive, call_checked, create_router, mark_time
from regression.scenario import IS_CONTROL, Cluster, run_main


PAYMENT = ("IDEMPOTENT", "{p}:match-1", "INCRBY", "{p}:gold", 100)


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive, Cluster(
        1, base_port=9000
    ) as new_cluster:
        router = create_router(cluster)
        call_checked(router, "SET", "{p}:gold", 1000)
        restore_time = mark_time()
        call_checked(router, *PAYMENT)
        call_checked(router, "FLUSHALL")
        archive.run_backup_once()
        target = new_cluster if IS_CONTROL else cluster
        if exit_code := archive.restore(target.address, restore_time, check=False).returncode:
            return not IS_CONTROL, f"the restore was refused with exit status {exit_code}"
        router = create_router(target)
        reply = router.call(*PAYMENT)
        gold = router.call("GET", "{p}:gold")
    return (
        gold == "1100",
        f"expected the reply 1100 and 1100 gold; got the reply {reply} and {gold} gold",
    )


run_main(main)
