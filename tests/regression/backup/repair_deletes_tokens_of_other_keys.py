"""A repair deletes only the tokens of the writes that it undoes.

1. One slot has 150,000 keys {g}:item:N at --time. After it, 150,000 payments with tokens go to the
   keys {g}:gold:N.
2. `restore --match '{g}:item:*'` repairs the items, and no gold key.
3. Every payment is sent again, and must return its first reply.
The control repairs one item. One slot is used only so that a few keys give as many pairs as a large
cluster.
"""

from regression.backup.backup_helpers import Archive, mark_time, run_pipeline
from regression.scenario import IS_CONTROL, Cluster, run_main


KEY_COUNT = 150_000
PAYMENTS = [
    ("IDEMPOTENT", f"{{g}}:match-{index}", "INCRBY", f"{{g}}:gold:{index}", 100)
    for index in range(KEY_COUNT)
]


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive:
        run_pipeline(
            cluster.address, [("SET", f"{{g}}:item:{index}", 1) for index in range(KEY_COUNT)]
        )
        repair_time = mark_time()
        archive.run_backup_once()
        run_pipeline(cluster.address, PAYMENTS)
        output = archive.repair(
            cluster.address, repair_time, "--match", "{g}:item:" + ("0" if IS_CONTROL else "*")
        ).stdout
        replies = run_pipeline(cluster.get_primary()["address"], PAYMENTS)
    repeated_keys = [payment[3] for payment, reply in zip(PAYMENTS, replies) if reply != 100]
    return (
        not repeated_keys,
        (
            f"expected no payment to apply twice; {len(repeated_keys)} did, such as"
            f" {repeated_keys[:2]}, after: {output.splitlines()[2]}"
        ),
    )


run_main(main)
