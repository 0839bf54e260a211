"""`reshard` continues after any failure, and `remove-node` works on a node that is down.

1. Each site has two log nodes. log-a2 goes silent (SIGSTOP, and later SIGKILL), as when its machine
   loses power.
2. Run `reshard --shards 6` within the 1.2 s that the detection takes. The control waits for the
   detection.
3. Run `remove-node --name log-a2`, as `status` advises. Both commands must end within 40 s.
"""

import signal
import time

from regression.topology.deployment import Deployment
from regression.scenario import IS_CONTROL, run_main


def main():
    with Deployment(2, "--log-nodes", 2) as cluster:
        cluster.run_local("pause", "log-a2")
        if IS_CONTROL:
            time.sleep(3)
        reshard = cluster.start_command("reshard", "--shards", 6, "--timeout", 45)
        time.sleep(3)
        cluster.stop_node("log-a2", signal.SIGKILL)
        removal_code, removal_output = cluster.run_command(
            "remove-node", "--name", "log-a2", "--timeout", 40, check=False
        )
        reshard_output = reshard.communicate()[0]
        print(removal_output, reshard_output, sep="\n")
        status = cluster.get_cluster_status()
        return (
            not removal_code and not reshard.returncode,
            (
                "expected exit codes 0 and 0 for reshard and remove-node, got"
                f" {reshard.returncode} and {removal_code};"
                f" {status['cluster']['slots_to_move']} slots to move;"
                f" {[problem['message'] for problem in status['problems']]}"
            ),
        )


run_main(main)
