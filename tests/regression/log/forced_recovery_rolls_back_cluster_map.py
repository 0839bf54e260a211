"""A forced recovery keeps the changes of the cluster map that the running data nodes have applied.

1. Create a user. Stop log-c1 (the trigger), and delete the user, which every data node applies.
2. Wipe log-a1 and log-b1, and start all three log nodes. The data nodes keep running.
3. Run `force-recover --accept-data-loss`. No member is listed as unreachable.
4. Expected: the deleted user cannot authenticate.
"""

import time

from regression.scenario import IS_CONTROL, Connection, SetupError, run_main
from regression.log.log_faults import LogCluster


def authenticate_user(cluster):
    return [Connection(address).call("AUTH", "former", "secret") for address in cluster.seeds]


def main():
    with LogCluster() as cluster:
        keys = cluster.write_keys("key", 10)
        cluster.change_users("SETUSER", "former", "on", ">secret", "~*", "+@all")
        time.sleep(1)
        if not IS_CONTROL:
            cluster.run_local("kill", "log-c1")
            time.sleep(1)
        cluster.change_users("DELUSER", "former")
        if "OK" in authenticate_user(cluster):
            raise SetupError("ACL DELUSER failed")
        time.sleep(1)
        cluster.run_local("wipe", "log-a1", "log-b1")
        cluster.run_local("start", "log-a1", "log-b1", "log-c1")
        cluster.force_recovery()
        if (missing_count := cluster.count_missing_keys(keys)) != 0:
            return False, f"expected 0 missing keys after the recovery, got {missing_count!r}"
        time.sleep(3)
        replies = authenticate_user(cluster)
        print(cluster.get_problems())
        return (
            "OK" not in replies,
            f"expected WRONGPASS for the deleted user on each data node, got {replies}",
        )


run_main(main)
