"""No key that the cluster has accepted may make its archive unrestorable.

1. Set a stream's count of added entries to 2^63 - 1 (the control: 1000), and add an entry of over 1
   MiB. A refusal is right.
2. Store 1,000 other keys, archive the cluster, run FLUSHALL and restore it.
"""

from regression.backup.backup_helpers import Archive, call_checked, create_router, run_pipeline
from regression.scenario import IS_CONTROL, Cluster, run_main


def main():
    with Cluster(1, "--workers", 2) as cluster, Archive(cluster) as archive:
        client = create_router(cluster)
        call_checked(client, "XADD", "events", "1-0", "field", "value")
        client.call("XSETID", "events", "1-0", "ENTRIESADDED", 1000 if IS_CONTROL else 2**63 - 1)
        client.call("XADD", "events", "2-0", "field", "x" * 1_100_000)
        run_pipeline(
            cluster.get_primary()["address"],
            [("SET", f"key:{index}", "v") for index in range(1000)],
        )
        archive.run_backup_once()
        call_checked(client, "FLUSHALL")
        result = archive.restore(cluster.address, check=False)
        key_count = client.call("DBSIZE")
        return (
            key_count == 1001,
            (
                f"expected 1001 keys, got {key_count}; exit status {result.returncode}:"
                f" {result.stderr.strip()[-120:]}"
            ),
        )


run_main(main)
