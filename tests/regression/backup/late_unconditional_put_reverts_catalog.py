"""A reported time stays restorable on an S3 store that ignores the conditions of writes.

1. The store stalls on one PUT of the catalog, and the backup is killed.
2. A client writes a key, and a second backup archives it.
3. The store completes the stalled PUT. In the control, it does so before step 2.
4. The reported time must be restorable, also after a third backup, which leaves one numbered copy.
"""

from regression.backup.late_put import check_late_put
from regression.scenario import EXECUTABLE, Cluster, run_main


def main():
    return check_late_put(Cluster, EXECUTABLE)


run_main(main)
