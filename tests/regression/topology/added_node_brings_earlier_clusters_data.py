"""A log node refuses the directory of another cluster, and adding a node loses no write.

1. Run a cluster with two log nodes per site, and write "old" to 60 keys. Create a new cluster
   without log-a2, and write "new".
2. Start log-a2 with its disk from the earlier cluster, and run `add-node`. The control gives it an
   empty disk.
3. After 5 s, restart the data nodes with SIGTERM, one at a time.
4. For 15 s, no key may be "old" or absent, and in the end all must be "new". The node or `add-node`
   may refuse.
"""

import shutil
import time
from pathlib import Path

from regression.topology.deployment import Deployment
from regression.scenario import IS_CONTROL, run_main
from regression.topology.recreated_cluster import KEYS, count_values, recreate_cluster


def main():
    with Deployment(6, "--log-nodes", 2) as cluster:
        saved_directory = recreate_cluster(cluster, "log-a2", is_saved_node_left_out=True)
        shutil.rmtree(Path(cluster.directory) / "log-a2", ignore_errors=True)
        if not IS_CONTROL:
            saved_directory.rename(Path(cluster.directory) / "log-a2")
        cluster.run_local("start", "log-a2", check=False)
        cluster.run_command(
            "add-node", "--config", cluster.configuration_path, "--name", "log-a2", check=False
        )
        time.sleep(5)
        for site in "abc":
            cluster.stop_node(f"data-{site}1")
            cluster.start_node(f"data-{site}1")
            time.sleep(3)
        wrong_values, final_values = count_values(cluster, 15)
        problems = [problem["message"] for problem in cluster.get_cluster_status()["problems"]]
        return (
            not wrong_values and final_values == {"new": len(KEYS)},
            (
                f"expected 'new' in all {len(KEYS)} keys; they end as {final_values}, after the"
                f" wrong reads {wrong_values}; {problems}"
            ),
        )


run_main(main)
