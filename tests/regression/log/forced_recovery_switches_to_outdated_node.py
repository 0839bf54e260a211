"""`force-recover` must succeed through the only data node that has the newest cluster map.

1. Stop log-c1, create a user, and write 40 keys.
2. Wipe log-a1 and log-b1, and restart data-b1 and data-c1 with them (the trigger).
3. Run `force-recover` with the address of data-a1. Expected: exit status 0, and no missing key.
"""

import time

from regression.scenario import IS_CONTROL, run_keelkv, run_main
from regression.log.log_faults import LOG_NODES, LogCluster


def main():
    with LogCluster(2) as cluster:
        address = cluster.seeds[0]
        cluster.run_local("kill", "log-c1")
        cluster.change_users("SETUSER", "game", "on", ">secret")
        keys = cluster.write_keys("new", 40)
        time.sleep(1)
        data_nodes = [] if IS_CONTROL else ["data-b1", "data-c1"]
        cluster.run_local("kill", "log-a1", "log-b1", *data_nodes)
        cluster.run_local("wipe", "log-a1", "log-b1")
        cluster.run_local("start", *LOG_NODES, *data_nodes)
        time.sleep(6)
        result = run_keelkv(
            "cluster", "force-recover", "--address", address, "--accept-data-loss", check=False
        )
        if result.returncode:
            return False, f"expected exit status 0, got {result.returncode}: {result.stderr}"
        missing_count = cluster.count_missing_keys(keys, 5)
        return missing_count == 0, f"expected 0 missing keys, got {missing_count}"


run_main(main)
