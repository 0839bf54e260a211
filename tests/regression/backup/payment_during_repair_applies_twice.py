"""A repair deletes only the tokens of the writes that it undoes.

1. `restore --hash-tag` starts. While it reads the archive, a payment with a token creates a key of
   that player.
2. The repair finishes, and the payment is sent again.
3. Whether or not the repair undid the payment, the key must then hold 100.
The control sends the payment before the repair starts.
"""

from regression.backup.backup_helpers import Archive, call_checked, create_router, mark_time
from regression.scenario import IS_CONTROL, Cluster, SetupError, run_main
from regression.backup.s3_mock import CREDENTIALS, S3Mock


PAYMENT = ("IDEMPOTENT", "{p}:match-1", "INCRBY", "{p}:reward", 100)


def main():
    server, replies = S3Mock(), []
    with Cluster(1) as cluster, Archive(cluster, server.options, CREDENTIALS) as archive:
        router = create_router(cluster)

        def send_payment_once(_method, name):
            if "/log/" in name and not replies:
                replies.append(None)
                replies[0] = router.call(*PAYMENT)

        call_checked(router, "SET", "{p}:gold", 1000)
        repair_time = mark_time()
        archive.run_backup_once()
        if IS_CONTROL:
            replies.append(router.call(*PAYMENT))
        server.before_request = send_payment_once
        archive.repair(cluster.address, repair_time, "--hash-tag", "p", check=False)
        if not replies:
            raise SetupError("the repair read no log object")
        replies.append(router.call(*PAYMENT))
        reward = router.call("GET", "{p}:reward")
    return (
        reward == "100",
        f"expected 100 after the resend; got {reward}, with the replies {replies}",
    )


run_main(main)
