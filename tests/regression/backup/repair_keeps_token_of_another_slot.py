"""A repair deletes the tokens of the writes that it undoes, in whichever slot they are.

1. After --time, a script with a token of player p pays an undeclared key of player q.
2. `restore --hash-tag q` undoes that payment.
3. Its resend must apply or get an error.
The control gives the token the hash tag of player q.
"""

from regression.backup.backup_helpers import Archive, call_checked, create_router, mark_time
from regression.scenario import IS_CONTROL, Cluster, ErrorReply, run_main


TOKEN = "{q}:match-1" if IS_CONTROL else "{p}:match-1"
PAYMENT = ("IDEMPOTENT", TOKEN, "EVAL", "return redis.call('INCRBY', '{q}:gold', 100)", 0)


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        call_checked(router, "SET", "{q}:gold", 1000)
        repair_time = mark_time()
        call_checked(router, *PAYMENT)
        archive.run_backup_once()
        archive.repair(cluster.address, repair_time, "--hash-tag", "q")
        reply, gold = router.call(*PAYMENT), router.call("GET", "{q}:gold")
    return (
        isinstance(reply, ErrorReply) or gold == "1100",
        f"expected an error or 1100 gold; got the reply {reply} and {gold} gold",
    )


run_main(main)
