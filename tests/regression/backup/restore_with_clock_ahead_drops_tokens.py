"""A whole restore must bring back the tokens of the restored writes, also if the tool's clock is
ahead.

1. Pay 100 with an idempotency token, and archive the cluster.
2. Restore it into a new cluster, on a machine whose clock is 15 minutes ahead. The control's clock
   is right.
3. Resend the payment, seconds after the first attempt. It must not apply again.
"""

from regression.backup.backup_helpers import Archive, WallClocks, call_checked, create_router
from regression.scenario import IS_CONTROL, Cluster, run_main


PAYMENT = ("IDEMPOTENT", "{player}payment-1", "INCRBY", "{player}gold", 100)


def main():
    with WallClocks() as clocks, Cluster(1, "--workers", 2) as cluster, Archive(cluster) as archive:
        call_checked(create_router(cluster), "SET", "{player}gold", 1000)
        call_checked(create_router(cluster), *PAYMENT)
        archive.run_backup_once()
        cluster.run_local("down")
        clocks.set_offset("tool", 0 if IS_CONTROL else 900)
        with Cluster(1, "--workers", 2) as new_cluster:
            archive.restore(new_cluster.address, environment=clocks.get_tool_environment("tool"))
            client = create_router(new_cluster)
            reply, gold = client.call(*PAYMENT), client.call("GET", "{player}gold")
            return gold == "1100", f"the resend replied {reply!r}; expected 1100 gold, got {gold}"


run_main(main)
