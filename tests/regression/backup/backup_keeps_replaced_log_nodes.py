"""A running backup must follow node changes, also those made during an outage of its archive.

1. Run a backup, and move its directory away. The control leaves it.
2. Replace the log nodes of sites a and b with add-node and remove-node. The configuration file is
   kept current.
3. Move the directory back. The archive must cover the present again.
"""

import time

from regression.backup.backup_helpers import Archive
from regression.topology.deployment import Deployment
from regression.scenario import IS_CONTROL, poll_until, run_main


def main():
    with Deployment(1) as cluster, Archive(cluster) as archive, archive.run_backup(interval="1s"):
        archive.wait_until_archived()
        moved_directory = archive.directory.with_suffix(".moved")
        if not IS_CONTROL:
            archive.directory.rename(moved_directory)
        try:
            for site in "ab":
                cluster.add_node(f"log-{site}2")
                cluster.retire_node(f"log-{site}1")
                time.sleep(1.5)
        finally:
            if not IS_CONTROL:
                moved_directory.rename(archive.directory)
        cluster.wait_until_healthy()
        now = time.time()
        has_recovered = poll_until(lambda: archive.get_times()["latest"] > now, 15)
        lag_s = time.time() - archive.get_times()["latest"]
        return bool(has_recovered), f"the latest restorable time is {lag_s:.0f} s old"


run_main(main)
