"""A restore has no write that was sent after its time, also with one wrong clock.

1. The backup runs on the machine of log-a1. log-c1 stops, and that machine's clock is set back by
   an hour.
2. A client writes 20 keys, and sends FLUSHALL 2 s later.
3. The clock is corrected, and log-c1 returns.
4. A restore to the time after the 20 writes must have them, or be refused.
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
            with archive.run_backup(environment=clocks.get_tool_environment("log-a1")):
                archive.wait_until_archived()
                cluster.run_local("kill", "log-c1")
                clocks.set_offset("log-a1", 0 if IS_CONTROL else -3600)
                time.sleep(1)
                for index in range(20):
                    call_checked(router, "SET", f"key:{index}", index)
                restore_time = mark_time()
                time.sleep(2)
                call_checked(router, "FLUSHALL")
                time.sleep(2)
                clocks.set_offset("log-a1", 0)
                cluster.run_local("start", "log-c1")
                archive.wait_until_archived()
            result = archive.restore(target.address, restore_time, check=False)
            key_count = len(list_keys(target))
    return (
        key_count == 20 or result.returncode != 0,
        (
            f"expected 20 keys at a time 2 s before the FLUSHALL; got {key_count} with exit status"
            f" {result.returncode}, {'with' if 'warning' in result.stderr else 'without'} a warning"
        ),
    )


run_main(main)
