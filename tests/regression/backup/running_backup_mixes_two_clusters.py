"""An archive belongs to one cluster.

1. A continuous backup archives a cluster with the keys old:0 to old:19.
2. Every disk is lost, and `cluster init` creates a new cluster from the same file, while the backup
   keeps running.
3. Clients write new:0 to new:99 to the new cluster.
4. A restore of the archive must give the keys of one cluster, or be refused.
The control restarts the backup process after step 2.
"""

from regression.backup.recreated_cluster import check_recreated_cluster
from regression.scenario import Cluster, run_main


def main():
    return check_recreated_cluster(Cluster(1))


run_main(main)
