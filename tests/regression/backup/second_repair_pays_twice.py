"""A request with a token applies once, unless a repair has undone it.

1. A player has 1,000 gold, and is paid 100 with a token.
2. A repair to a time before the payment undoes it and deletes the token.
3. A second repair, to a time after the payment, brings the payment back.
4. A resend of the payment must leave 1,100 gold.
The control leaves out the first repair.
"""

from regression.backup.backup_helpers import Archive, call_checked, create_router, mark_time
from regression.scenario import IS_CONTROL, Cluster, run_main


PAYMENT = ("IDEMPOTENT", "{p}:match-1", "INCRBY", "{p}:gold", 100)


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        call_checked(router, "SET", "{p}:gold", 1000)
        time_before_payment = mark_time()
        call_checked(router, *PAYMENT)
        time_after_payment = mark_time()
        archive.run_backup_once()
        if not IS_CONTROL:
            archive.repair(cluster.address, time_before_payment, "--hash-tag", "p")
        archive.repair(cluster.address, time_after_payment, "--hash-tag", "p")
        reply = router.call(*PAYMENT)
        gold = router.call("GET", "{p}:gold")
    return (
        gold == "1100",
        f"expected 1100 gold after the resend; got {gold}, with the reply {reply}",
    )


run_main(main)
