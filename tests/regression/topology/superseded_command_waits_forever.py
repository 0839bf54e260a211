"""Another `reshard` changes the goal at any time, and a command waits only until its change is
complete.

1. Start `reshard --shards 6`, without a timeout. Once it has begun, run `reshard --shards 3`. The
   control repeats 6.
2. Within 20 s of the second command's success, the first must have ended, with any exit code.
3. Likewise, `remove-node` must fail once `add-node` has cancelled the removal.
"""

from regression.topology.deployment import Deployment
from regression.scenario import IS_CONTROL, poll_until, run_main, wait_until


def is_cancelled_removal_reported(cluster):
    cluster.define_node("data-a2")
    file_arguments = ("--config", cluster.configuration_path)
    cluster.run_command("add-node", *file_arguments, "--name", "data-a2")
    removal = cluster.start_command("remove-node", "--name", "data-a1", "--timeout", 20)
    wait_until(
        lambda: any(node["is_leaving"] for node in cluster.get_cluster_status()["nodes"]),
        20,
        "the removal",
    )
    cluster.run_command("add-node", *file_arguments, "--name", "data-a1")
    return "has cancelled the removal" in removal.communicate()[0] and removal.returncode == 1


def main():
    with Deployment(2) as cluster:
        first = cluster.start_command("reshard", "--shards", 6)
        wait_until(
            lambda: cluster.get_cluster_status()["cluster"]["target_shard_count"] == 6,
            20,
            "the first goal",
        )
        cluster.run_command("reshard", "--shards", 6 if IS_CONTROL else 3, "--timeout", 60)
        has_ended = bool(poll_until(lambda: first.poll() is not None, 20))
        first.kill()
        if not has_ended:
            return False, f"expected the first command to end; got {first.communicate()[0]!r}"
        return is_cancelled_removal_reported(cluster), "expected `remove-node` to fail if cancelled"


run_main(main)
