"""An archive must be restorable, however many scripts its shards had.

1. Load 51,000 different scripts into each of two shards, which is half of a shard's limit. The
   control loads 1,000. Pay 100 with an idempotency token, and archive the cluster.
2. Restore the archive into a new cluster. That must succeed, and a resend must not pay again.
"""

from regression.backup.backup_helpers import Archive, call_checked, create_router, run_pipeline
from regression.scenario import IS_CONTROL, Cluster, run_main


PAYMENT = ("IDEMPOTENT", "{player}payment-1", "INCRBY", "{player}gold", 100)
SCRIPT_COUNT = 1_000 if IS_CONTROL else 51_000


def main():
    with Cluster(2, "--workers", 2) as cluster, Archive(cluster) as archive:
        for shard_index in range(2):
            sources = [f"return '{shard_index}:{index}'" for index in range(SCRIPT_COUNT)]
            address = cluster.get_primary(shard_index)["address"]
            run_pipeline(address, [("SCRIPT", "LOAD", source) for source in sources])
        call_checked(create_router(cluster), *PAYMENT)
        archive.run_backup_once()
        cluster.run_local("down")
        with Cluster(2, "--workers", 2) as new_cluster:
            result = archive.restore(new_cluster.address, check=False)
            gold = create_router(new_cluster).call(*PAYMENT)
            return result.returncode == 0 and gold == 100, (
                f"restore exited with {result.returncode}: {result.stderr.splitlines()[-1]}; "
                f"expected 100 gold after the resend, got {gold}"
            )


run_main(main)
