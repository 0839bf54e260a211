"""Another `reshard` changes the goal at any time, and a command waits only until its change is
complete.

1. Start `reshard --shards 6`, without a timeout. Once it has begun, run `reshard --shards 3`. The
   control repeats 6.
2. Within 20 s of the second command's success, the first must have ended, with any exit code.
"""

from regression.topology.deployment import Deployment
from regression.scenario import IS_CONTROL, poll_until, run_main, wait_until

KNOWN_ISSUE = "superseded command waits forever"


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
        return (
            has_ended,
            (
                "expected the first command to end; it has"
                f" {'ended' if has_ended else 'not ended'}, and last printed"
                f" {first.communicate()[0].splitlines()[-1]!r}"
            ),
        )


run_main(main)
