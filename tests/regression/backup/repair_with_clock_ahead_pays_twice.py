"""A repair keeps the token of a write that it does not undo, also if its machine's clock is ahead.

1. A player has 1,000 gold, and is paid 100 with a token.
2. A repair to a time after the payment runs on a machine whose clock is 15 minutes ahead.
3. A resend of the payment must leave 1,100 gold.
The control leaves the clock right.
"""

from regression.backup.backup_helpers import (
    Archive,
    WallClocks,
    call_checked,
    create_router,
    mark_time,
)
from regression.scenario import IS_CONTROL, Cluster, run_main


PAYMENT = ("IDEMPOTENT", "{p}:match-1", "INCRBY", "{p}:gold", 100)


def main():
    with WallClocks() as clocks, Cluster(1) as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        call_checked(router, "SET", "{p}:gold", 1000)
        call_checked(router, *PAYMENT)
        repair_time = mark_time()
        archive.run_backup_once()
        clocks.set_offset("tool", 0 if IS_CONTROL else 900)
        archive.repair(
            cluster.address,
            repair_time,
            "--hash-tag",
            "p",
            check=False,
            environment=clocks.get_tool_environment("tool"),
        )
        reply = router.call(*PAYMENT)
        gold = router.call("GET", "{p}:gold")
    return (
        gold == "1100",
        f"expected 1100 gold after the resend; got {gold}, with the reply {reply}",
    )


run_main(main)
