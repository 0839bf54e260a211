"""A data node's machine can be replaced, and after faults end every shard serves.

1. data-a1 hangs (SIGSTOP). Start data-a1 on another host, and update its addresses with `add-node`.
2. The old machine resumes, with its old file and addresses. In the control it is killed instead.
3. Hand the 9 primaries to data-a1, as the controller does after 10 s. Within 30 s every shard must
   take writes.
"""

import os
import signal
import subprocess
import time

from regression.topology.deployment import Deployment, SlotClient, get_slot
from regression.scenario import EXECUTABLE, IS_CONTROL, poll_until, run_main


SHARD_COUNT = 9


def main():
    keys = list(
        {
            get_slot(key) * SHARD_COUNT // 16384: key for key in map("key:{}".format, range(200))
        }.values()
    )
    with Deployment(SHARD_COUNT) as cluster:
        address, old_pid = cluster.get_address("data-b1"), cluster.get_pid("data-a1")
        os.kill(old_pid, signal.SIGSTOP)
        time.sleep(3)
        configuration = cluster.read_configuration()
        next(node for node in configuration["nodes"] if node["name"] == "data-a1")[
            "host"
        ] = "127.0.0.5"
        cluster.write_configuration(configuration)
        new_node = subprocess.Popen(
            [EXECUTABLE, "data-node", "--config", cluster.configuration_path, "--name", "data-a1"],
            stderr=subprocess.DEVNULL,
        )
        try:
            time.sleep(2)
            cluster.run_command(
                "add-node",
                "--config",
                cluster.configuration_path,
                "--name",
                "data-a1",
                address=address,
            )
            time.sleep(2)
            os.kill(old_pid, signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
            time.sleep(3)
            for shard_id in range(SHARD_COUNT):
                cluster.run_command(
                    "failover",
                    "--shard",
                    shard_id,
                    "--to",
                    "data-a1",
                    "--timeout",
                    1,
                    address=address,
                    check=False,
                )

            def list_failures():
                client = SlotClient(lambda: [address])
                return [
                    reply
                    for key in keys
                    if (reply := client.call(key, "SET", key, 1, deadline_s=2)) != "OK"
                ]

            if poll_until(lambda: not list_failures(), 30):
                return True, "every shard takes writes"
            failures, problems = list_failures(), cluster.get_cluster_status(address)["problems"]
            return (
                False,
                (
                    f"expected writes on all {SHARD_COUNT} shards; after 30 s, {len(failures)} get"
                    f" {failures[0][:11]}; {[list(problem.values()) for problem in problems]}"
                ),
            )
        finally:
            new_node.kill()
            new_node.wait()


run_main(main)
