"""A forced recovery of shard 1 alone, which loses its part of a finished resharding."""

import time

from regression.scenario import IS_CONTROL, SetupError, poll_until
from regression.log.log_faults import DATA_NODES


def reshard_without_member(cluster, shard_count):
    """Reshards while one member of shard 1 is down (except in the control). Returns the members."""
    members, status = cluster.get_member_names(1), cluster.get_status()
    other_logs = [status["cluster"], status["shards"][0]]
    if any(member["node"] in members for log in other_logs for member in log["log_members"]):
        raise SetupError(f"shard 1 shares its log nodes {members}")
    if not IS_CONTROL:
        cluster.run_local("kill", members[2])
    time.sleep(2)
    cluster.run_cluster("reshard", "--shards", shard_count)
    cluster.wait_until_replicated()
    print(
        [
            (shard["id"], shard["slot_count"], cluster.get_member_names(index))
            for index, shard in enumerate(cluster.get_status()["shards"])
        ]
    )
    return members


def lose_two_members(cluster, members):
    cluster.run_local("kill", *DATA_NODES)
    cluster.run_local("wipe", *members[:2])
    cluster.run_local("start", *members, *DATA_NODES)
    if (result := cluster.force_recovery()) is None or result.returncode:
        raise SetupError("the forced recovery failed")
    time.sleep(5)


def check_new_writes(cluster):
    """Returns the result for `run_main`: whether keys in 60 slots can be written."""
    errors = {f"new:{index}": None for index in range(60)}

    def write_remaining_keys():
        for key in list(errors):
            errors[key] = cluster.call("SET", key, "value", deadline_s=0.2)
            if errors[key] == "OK":
                del errors[key]
        return not errors

    poll_until(write_remaining_keys, 30)
    return (
        not errors,
        (
            f"expected 0 of 60 SETs to fail, got {len(errors)}, such as"
            f" {list(errors.values())[:1]}, with problems {cluster.get_problems()}"
        ),
    )
