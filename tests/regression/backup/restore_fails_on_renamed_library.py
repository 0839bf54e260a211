"""Every time that `backup status` prints is restorable.

1. Both shards have the library rules_v1. A deployment replaces it with rules_v2, which has the same
   function name.
2. The deployment has reached only shard 0 when the archive ends.
3. A restore of the latest time must succeed.
The control deploys to both shards.
"""

from regression.backup.backup_helpers import Archive, call_checked
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def make_source(version):
    return (
        f"#!lua name=rules_v{version}\nredis.register_function('get_version', function() return"
        f" {version} end)"
    )


def main():
    with Cluster(2) as cluster, Archive(cluster) as archive, Cluster(2, base_port=9000) as target:
        primaries = [
            Connection(cluster.get_primary(shard_index)["address"]) for shard_index in range(2)
        ]
        for primary in primaries:
            call_checked(primary, "FUNCTION", "LOAD", make_source(1))
        for primary in primaries if IS_CONTROL else primaries[:1]:
            call_checked(primary, "FUNCTION", "DELETE", "rules_v1")
            call_checked(primary, "FUNCTION", "LOAD", make_source(2))
        archive.run_backup_once()
        result = archive.restore(target.address, check=False)
    return (
        result.returncode == 0,
        (
            f"expected exit status 0; got {result.returncode}:"
            f" {result.stderr.strip().splitlines()[-1][-130:]}"
        ),
    )


run_main(main)
