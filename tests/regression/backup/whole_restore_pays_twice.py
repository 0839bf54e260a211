"""A request with a token applies once, also across a restore.

1. A player has 1,000 gold, and is paid 100 with a token that lives for a day.
2. The archive is restored into a new cluster, which then has 1,100 gold.
3. A resend of the payment to the new cluster must leave 1,100 gold.
The control resends it to the original cluster.
"""

from regression.backup.backup_helpers import Archive, call_checked, create_router
from regression.scenario import IS_CONTROL, Cluster, run_main


PAYMENT = ("IDEMPOTENT", "{p}:match-1", "EX", 86400, "INCRBY", "{p}:gold", 100)


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive, Cluster(1, base_port=9000) as target:
        router = create_router(cluster)
        call_checked(router, "SET", "{p}:gold", 1000)
        call_checked(router, *PAYMENT)
        archive.run_backup_once()
        archive.restore(target.address)
        router = router if IS_CONTROL else create_router(target)
        reply = router.call(*PAYMENT)
        gold = router.call("GET", "{p}:gold")
    return (
        gold == "1100",
        f"expected 1100 gold after the resend; got {gold}, with the reply {reply}",
    )


run_main(main)
