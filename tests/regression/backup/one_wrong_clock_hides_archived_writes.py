"""A restore has every write that was acknowledged before its time, also with one wrong clock.

1. The backup runs on the machine of log-a1, and log-c1 is stopped for a second.
2. Meanwhile that machine's clock is one hour ahead. Then it is corrected, and log-c1 returns.
3. With all clocks right and all nodes up, a client writes 20 keys, and the backup archives them.
4. A restore to a time after those writes must have them, or be refused.
The control leaves the clock right.
"""

import os
import time

from regression.backup.backup_helpers import (
    Archive,
    WallClocks,
    call_checked,
    create_router,
    list_keys,
    mark_time,
)
from regression.scenario import IS_CONTROL, Cluster, run_main


def main():
    with WallClocks() as clocks:
        os.environ.update(clocks.environment)
        with Cluster(1) as cluster, Archive(cluster) as archive, Cluster(
            1, base_port=9000
        ) as target:
            router = create_router(cluster)
            call_checked(router, "SET", "first", 1)
            with archive.run_backup(environment=clocks.get_tool_environment("log-a1")):
                archive.wait_until_archived()
                cluster.run_local("kill", "log-c1")
                clocks.set_offset("log-a1", 0 if IS_CONTROL else 3600)
                time.sleep(1)
                clocks.set_offset("log-a1", 0)
                cluster.run_local("start", "log-c1")
                cluster.wait_until_healthy()
                time.sleep(2)
                for index in range(20):
                    call_checked(router, "SET", f"later:{index}", index)
                time.sleep(1)
                restore_time = mark_time()
                time.sleep(2)
            lead_s = archive.get_times()["latest"] - time.time()
            result = archive.restore(target.address, restore_time, check=False)
            key_count = sum(key.startswith("later") for key in list_keys(target))
    return (
        key_count == 20 or result.returncode != 0,
        (
            f"expected 20 acknowledged keys; got {key_count} with exit status {result.returncode}, "
            f"and `latest` is {lead_s:+.0f} s from now"
        ),
    )


run_main(main)
