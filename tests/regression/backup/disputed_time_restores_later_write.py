"""A restore has no write that was sent after its time, also if one of two clocks is behind.

1. Each site is one machine with a data node and a log node. One site is down. A key is archived.
2. The primary's machine gets a clock that is 30 s behind. In the control, it stays right.
3. A client deletes the key. Then the clock is corrected, and the third site returns.
4. A restore to the time before the deletion must have the key, or name an earlier time that has it.
"""

from regression.backup.disputed_time import restore_before_disputed_write
from regression.support.cluster_helpers import SmallCluster
from regression.scenario import run_main


def main():
    return restore_before_disputed_write(SmallCluster)


run_main(main)
