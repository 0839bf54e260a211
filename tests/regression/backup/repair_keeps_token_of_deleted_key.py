"""A repair deletes the tokens of the writes that it undoes, so they apply again when they are
resent.

1. After --time, a payment with a token creates a key, and a faulty job deletes that key.
2. `restore --match '{p}:*'` returns the player to --time.
3. A resend of the payment must apply.
The control leaves out the deletion.
"""

from regression.backup.backup_helpers import Archive, call_checked, create_router, mark_time
from regression.scenario import IS_CONTROL, Cluster, run_main


PAYMENT = ("IDEMPOTENT", "{p}:match-1", "INCRBY", "{p}:reward", 100)


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        call_checked(router, "SET", "{p}:gold", 1000)
        repair_time = mark_time()
        call_checked(router, *PAYMENT)
        if not IS_CONTROL:
            call_checked(router, "DEL", "{p}:reward")
        archive.run_backup_once()
        archive.repair(cluster.address, repair_time, "--match", "{p}:*")
        reply = router.call(*PAYMENT)
        reward = router.call("GET", "{p}:reward")
    return (
        reward == "100",
        (
            f"expected the reply 100 and the stored value 100; got the reply {reply} and the value"
            f" {reward}"
        ),
    )


run_main(main)
