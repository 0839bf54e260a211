"""A repair finds a script's token by the keys that the script wrote.

1. For each of two players, a script with a token adds 100 to its declared key `gold` and to the
   undeclared key `total`.
2. `restore --key` undoes only `gold` of player a, and only `total` of player b.
3. Each request is partly undone, so its resend must get an error and change nothing.
The control declares both keys.
"""

from regression.backup.backup_helpers import Archive, call_checked, create_router, mark_time
from regression.scenario import IS_CONTROL, Cluster, ErrorReply, run_main


SCRIPT = "redis.call('INCRBY', KEYS[1], 100) return redis.call('INCRBY', ARGV[1], 100)"


def make_payment(tag):
    keys = [f"{{{tag}}}:gold", f"{{{tag}}}:total"][: 2 if IS_CONTROL else 1]
    return (
        "IDEMPOTENT",
        f"{{{tag}}}:match-1",
        "EVAL",
        SCRIPT,
        len(keys),
        *keys,
        f"{{{tag}}}:total",
    )


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        for tag in "ab":
            call_checked(router, "MSET", f"{{{tag}}}:gold", 1000, f"{{{tag}}}:total", 1000)
        repair_time = mark_time()
        for tag in "ab":
            call_checked(router, *make_payment(tag))
        archive.run_backup_once()
        archive.repair(cluster.address, repair_time, "--key", "{a}:gold")
        archive.repair(cluster.address, repair_time, "--key", "{b}:total")
        replies = [router.call(*make_payment(tag)) for tag in "ab"]
        totals = [router.call("GET", f"{{{tag}}}:total") for tag in "ab"]
    return (
        all(isinstance(reply, ErrorReply) for reply in replies) and totals == ["1100", "1000"],
        (
            "expected two errors and the totals 1100 and 1000; got the replies"
            f" {[str(reply)[:20] for reply in replies]} and the totals {totals}"
        ),
    )


run_main(main)
