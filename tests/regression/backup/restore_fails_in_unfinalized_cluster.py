"""A restore must write nothing to a cluster that cannot store the archived tokens yet.

1. Archive a cluster with two shards, which have keys. Only the second has an idempotency token.
2. Upgrade every node of an empty 0.4.0 cluster. Only the control finalizes the upgrade.
3. A restore and a repair must each succeed, or name `finalize-upgrade` and write nothing. A repair
   of a slot without tokens must succeed.
4. After the finalization, the restore must succeed, and a resend must not pay again.
"""

from harness.paths import RELEASED_KEELKV
from regression.backup.backup_helpers import (
    Archive,
    call_checked,
    create_router,
    list_keys,
    mark_time,
)
from regression.scenario import EXECUTABLE, IS_CONTROL, Cluster, run_main, wait_until
from regression.topology.deployment import Deployment

# The hash tag {b} belongs to shard 0, and {a} to shard 1.
PAYMENT = ("IDEMPOTENT", "{a}payment-1", "INCRBY", "{a}gold", 100)
NODE_NAMES = [f"{role}-{site}1" for role in ("log", "data") for site in "abc"]


def finalize_upgrade(cluster):
    wait_until(
        lambda: cluster.run_command("finalize-upgrade", "--without-backup", check=False)[0] == 0,
        60,
        "the finalization",
    )


def check_restores(archive, restore_time, target):
    for options in ([], ["--hash-tag", "a"]):
        result = archive.repair(target.address, restore_time, *options, check=False)
        keys = list_keys(target)
        if result.returncode != 0 and (keys or "finalize-upgrade" not in result.stderr):
            return False, f"the restore wrote {keys} and failed: {result.stderr.splitlines()[-1]}"
    archive.repair(target.address, restore_time, "--hash-tag", "b")
    finalize_upgrade(target)
    archive.repair(target.address, restore_time)
    gold = create_router(target).call(*PAYMENT)
    return gold == 100, f"expected 100 gold after the resend, got {gold}"


def main():
    with Cluster(2, "--workers", 2, base_port=9000) as source, Archive(source) as archive:
        call_checked(create_router(source), "SET", "{b}name", "ann")
        call_checked(create_router(source), *PAYMENT)
        restore_time = mark_time()
        archive.run_backup_once()
        source.run_local("down")
        with Deployment(1, executable=RELEASED_KEELKV["0.4.0"]) as target:
            for name in NODE_NAMES:
                target.restart_node(name, EXECUTABLE)
            if IS_CONTROL:
                finalize_upgrade(target)
            return check_restores(archive, restore_time, target)


run_main(main)
