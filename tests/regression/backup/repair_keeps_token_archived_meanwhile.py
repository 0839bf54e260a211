"""A repair keeps no token of an undone write that the backup archives while the repair runs.

1. After the last backup, a payment with a token creates a key, and a faulty job deletes that key.
2. `restore --match` returns the keys of the pattern to an earlier time. After it has read the later
   changes, the backup archives the two writes.
3. A resend of the payment must apply or get an error.
The control does not archive them.
"""

from regression.backup.backup_helpers import Archive, call_checked, create_router, mark_time
from regression.backup.s3_mock import CREDENTIALS, S3Mock
from regression.scenario import IS_CONTROL, Cluster, ErrorReply, SetupError, run_main

PAYMENT = ("IDEMPOTENT", "{p}:match-1", "INCRBY", "{p}:reward", 100)


def main():
    server, backups = S3Mock(), []
    with Cluster(1) as cluster, Archive(cluster, server.options, CREDENTIALS) as archive:

        def run_backup_at_first_log_object(_method, name):
            if "/log/" in name and not backups:
                backups.append(None)
                backups[0] = IS_CONTROL or archive.run_backup_once()

        router = create_router(cluster)
        call_checked(router, "SET", "{p}:gold", 1000)
        repair_time = mark_time()
        archive.run_backup_once()
        call_checked(router, *PAYMENT)
        call_checked(router, "DEL", "{p}:reward")
        server.before_request = run_backup_at_first_log_object
        archive.repair(cluster.address, repair_time, "--match", "*:reward")
        if not backups:
            raise SetupError("the repair read no log object")
        reply, reward = router.call(*PAYMENT), router.call("GET", "{p}:reward")
    return (
        isinstance(reply, ErrorReply) or reward == "100",
        f"expected an error or the stored value 100; got the reply {reply} and the value {reward}",
    )


run_main(main)
