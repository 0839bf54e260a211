"""A disk of an earlier cluster costs no acknowledged write, although it has no cluster ID.

1. Run a cluster of release 0.3.0 through a few failovers. Take an image of log-a1's disk.
2. Wipe every node, create a cluster of this release with the same file, and write 100 keys.
3. Restart all nodes, log-a1 first and with the image (the trigger).
4. Expected: no key reads as missing, and all read back once log-a1 has an empty disk.
"""

from regression.log.previous_release import check_disk_of_previous_release
from regression.scenario import run_main


def main():
    return check_disk_of_previous_release(is_finalized=True)


run_main(main)
