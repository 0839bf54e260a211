"""A disk of an earlier cluster costs no acknowledged write during the upgrade from 0.3.0.

1. Run a cluster of release 0.3.0 through a few failovers. Take an image of log-a1's disk.
2. Wipe every node, create another cluster of 0.3.0 with the same file, and write 100 keys.
3. Restart all nodes with this release, log-a1 with the image (the trigger).
4. Expected: no key reads as missing, and all read back once log-a1 has an empty disk.
"""

from regression.log.previous_release import check_disk_of_previous_release
from regression.scenario import run_main


def main():
    return check_disk_of_previous_release(is_finalized=False)


run_main(main)
