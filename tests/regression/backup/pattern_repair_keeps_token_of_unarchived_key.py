"""A repair deletes the tokens of the writes that it undoes, also if the archive lacks those writes.

1. After the last backup, a payment with a token creates a key, and a faulty job deletes that key.
2. `restore --match` returns the keys of the pattern to an earlier time.
3. A resend of the payment must apply or get an error.
The control archives the two writes.
"""

from regression.backup.backup_helpers import Archive, call_checked, create_router, mark_time
from regression.scenario import IS_CONTROL, Cluster, ErrorReply, run_main

PAYMENT = ("IDEMPOTENT", "{p}:match-1", "INCRBY", "{p}:reward", 100)


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        repair_time = mark_time()
        archive.run_backup_once()
        call_checked(router, *PAYMENT)
        call_checked(router, "DEL", "{p}:reward")
        if IS_CONTROL:
            archive.run_backup_once()
        archive.repair(cluster.address, repair_time, "--match", "*:reward")
        reply, reward = router.call(*PAYMENT), router.call("GET", "{p}:reward")
    return (
        isinstance(reply, ErrorReply) or reward == "100",
        f"expected an error or the stored value 100; got the reply {reply} and the value {reward}",
    )


run_main(main)
