"""A repair deletes the selected keys that did not exist at --time, or fails.

1. After --time, a payment with a token creates a key of a player.
2. A resharding moves the player's slot, and site c is cut off before it learns of that move.
3. `restore --hash-tag` is given the address of data-c1. Then the payment is sent again.
4. The key must hold 100.
The control heals the network before the repair.
"""

import subprocess
import time

from regression.backup.backup_helpers import Archive, call_checked, create_router, mark_time
from regression.scenario import (
    EXECUTABLE,
    IS_CONTROL,
    Cluster,
    Connection,
    Router,
    SetupError,
    run_main,
    wait_until,
)


PAYMENT = (
    "IDEMPOTENT",
    "{foo}:match-1",
    "INCRBY",
    "{foo}:reward",
    100,
)  # The slot of {foo} is 12182.


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        call_checked(router, "SET", "{foo}:gold", 1000)
        repair_time = mark_time()
        call_checked(router, *PAYMENT)
        archive.run_backup_once()
        seed_address = cluster.get_nodes(name="data-c1")[0]["address"]
        seed = Connection(seed_address)
        reshard = subprocess.Popen(
            [EXECUTABLE, "cluster", "reshard", "--address", cluster.address, "--shards", "2"],
            stdout=subprocess.DEVNULL,
        )
        wait_until(lambda: len(seed.call("CLUSTER", "SLOTS")) > 1, 30, "the new shard")
        cluster.run_local("isolate", "c")
        if reshard.wait(100) != 0:
            raise SetupError("the resharding failed")
        if IS_CONTROL:
            cluster.run_local("heal")
            cluster.wait_until_healthy()
        time.sleep(2)
        result = archive.repair(seed_address, repair_time, "--hash-tag", "foo", check=False)
        router = Router([cluster.address])
        reward_after_repair = router.call("GET", "{foo}:reward")
        call_checked(router, *PAYMENT)
        reward = router.call("GET", "{foo}:reward")
    return (
        reward == "100" and (reward_after_repair is None or result.returncode != 0),
        (
            "expected no key after the repair and 100 after the resend; got"
            f" {reward_after_repair} and {reward}, with exit status {result.returncode}:"
            f" {' '.join(result.stdout.splitlines()[1:])}"
        ),
    )


run_main(main)
