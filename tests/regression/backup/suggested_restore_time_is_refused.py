"""A refused restore prints a time that restores, also after a long disagreement of two clocks.

1. Each site is one machine. One site is down. A backup runs, and a client keeps writing.
2. The machine without the primary gets a clock that is 3 s ahead. The other clock steps by
   0.2 s, so that neither is known to be right. In the control, both stay right.
3. After 10 s the clock is corrected, and the third site returns.
4. A restore to a time in that period must succeed, or print a time for which it succeeds.
"""

import re
import time

from regression.backup.backup_helpers import Archive, create_router, format_time, mark_time
from regression.support.cluster_helpers import Clocks, SmallCluster, leave_two_machines
from regression.scenario import IS_CONTROL, run_keelkv, run_main


def write_key(router, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        router.call("INCR", "key")
        time.sleep(0.01)


def check_archive(archive, time_text):
    return run_keelkv("restore", *archive.options, "--check", "--time", time_text, check=False)


def main():
    with Clocks() as clocks, SmallCluster(1, "log.lease_duration=1s") as cluster, Archive(
        cluster
    ) as archive:
        primary, other_site, failed_site = leave_two_machines(cluster)
        router, nodes = create_router(cluster), (f"log-{other_site}1", f"data-{other_site}1")
        primary_nodes = (primary["node"], primary["node"].replace("data", "log"))
        with archive.run_backup(interval="1s"):
            archive.wait_until_archived()
            clocks.set_wall_offset(0 if IS_CONTROL else 3, *nodes)
            clocks.set_wall_offset(0 if IS_CONTROL else -0.2, *primary_nodes)
            write_key(router, 9)
            restore_time = format_time(mark_time())
            write_key(router, 1)
            clocks.set_wall_offset(0, *nodes, *primary_nodes)
            cluster.run_local("start", failed_site)
            cluster.wait_until_healthy()
            archive.wait_until_archived()
        result = check_archive(archive, restore_time)
        if refusal := re.search(r"exclude them with --time (\S+),", result.stderr):
            result = check_archive(archive, refusal[1])
    return result.returncode == 0, f"expected a restore; got: {result.stdout or result.stderr}"


run_main(main)
