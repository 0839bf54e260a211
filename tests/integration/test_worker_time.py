"""Large work leaves the workers, on the primary and on replicas."""

from pathlib import Path

import pytest

from harness import KEELKV_INSTRUMENTED, ReplyError, wait_until
from harness.large_values import fill_sorted_set, format_member

KEY = "{large}key"
COPY = "{large}copy"
MEMBER_COUNT = 500_000
REMOVED_COUNT = 240_000
STRING_BYTES = 100 * 2**20
PAIR_COUNT = 200_000
# Each command below needs more than this, and load on the machine can only add to it.
MIN_CPU_S = 0.003


def measure_task_cpu_s(pid, thread_names=("offload", "long-task", "short-task")):
    """Returns the CPU time of threads, by default those that take work from the workers."""
    return sum(
        int((task / "schedstat").read_text().split()[0]) / 1e9
        for task in Path(f"/proc/{pid}/task").iterdir()
        if (task / "comm").read_text().startswith(thread_names)
    )


def check_work_leaves_every_worker(cluster, command, probe, expected_reply):
    """Executes `command`, after which each copy must answer `probe` with `expected_reply`."""
    nodes = cluster.wait_until_replicated()["nodes"]
    pids = [node["pid"] for node in nodes if node["name"].startswith("data")]
    start_cpu_s = {pid: measure_task_cpu_s(pid) for pid in pids}
    with cluster.connect_to_primary() as primary:
        primary.execute(*command)
        assert primary.execute(*probe) == expected_reply
    cluster.wait_until_replicated()
    for index in range(2):
        with cluster.connect_to_replica(index=index) as replica:
            # A replica refuses a read that has waited for the replay for too long.
            wait_until(
                lambda: not isinstance(replica.execute_pipeline([probe])[0], ReplyError),
                "the replica answers",
            )
            assert replica.execute(*probe) == expected_reply
    used_cpu_s = [measure_task_cpu_s(pid) - start_cpu_s[pid] for pid in pids]
    assert min(used_cpu_s) > MIN_CPU_S, used_cpu_s


@pytest.mark.parametrize(
    "command",
    [
        ["EVAL", f"return redis.call('ZREMRANGEBYRANK', KEYS[1], 0, {REMOVED_COUNT - 1})", 1, KEY],
        ["BZMPOP", 0, 1, KEY, "MIN", "COUNT", REMOVED_COUNT],
    ],
    ids=["script", "blocking"],
)
def test_removal_with_a_short_record(cluster, command):
    with cluster.connect_to_primary() as primary:
        fill_sorted_set(primary, KEY, MEMBER_COUNT)
    probe = ["ZRANGE", KEY, 0, 0]
    check_work_leaves_every_worker(cluster, command, probe, [format_member(REMOVED_COUNT)])


def test_record_with_many_keys(cluster):
    pairs = [word for index in range(PAIR_COUNT) for word in (f"{KEY}{index}", index)]
    probe = ["MGET", f"{KEY}0", f"{KEY}{PAIR_COUNT - 1}"]
    check_work_leaves_every_worker(cluster, ["MSET", *pairs], probe, ["0", str(PAIR_COUNT - 1)])


def test_request_with_many_arguments_is_parsed_on_another_thread(cluster):
    pid = cluster.get_node(cluster.wait_for_primary()["node"])["pid"]
    start_cpu_s = measure_task_cpu_s(pid, "short-task")
    with cluster.connect_to_primary() as primary, pytest.raises(ReplyError, match="CROSSSLOT"):
        primary.execute("EXISTS", *[KEY] * 1_000_000, "other")
    assert measure_task_cpu_s(pid, "short-task") - start_cpu_s > MIN_CPU_S


def test_write_of_a_string_that_a_copy_shares(cluster):
    with cluster.connect_to_primary() as primary:
        primary.execute("SETRANGE", KEY, STRING_BYTES, "end")
        primary.execute("COPY", KEY, COPY)
        check_work_leaves_every_worker(cluster, ["SETBIT", COPY, 7, 1], ["GETBIT", COPY, 7], 1)
        assert primary.execute("GETBIT", KEY, 7) == 0


def test_source_of_a_copy_in_a_large_transaction_stays_writable(start_cluster):
    cluster = start_cluster(
        executable=KEELKV_INSTRUMENTED, environment={"KEELKV_ENABLE": "shard_keep_group_open"}
    )
    with cluster.connect_to_primary() as admin, cluster.connect_to_primary() as player:
        fill_sorted_set(admin, KEY, 50_000)
        lsn = cluster.wait_until_replicated()["shards"][0]["commit_lsn"]
        block = [["ZUNIONSTORE", "{large}next", 1, KEY], ["COPY", KEY, COPY]]
        for command in [["MULTI"], *block, ["EXEC"]]:
            admin.send_command(*command)
        cluster.wait_for_commit_lsn(0, max(lsn, 50) + 10)
        assert player.execute("ZADD", KEY, 1, "player") == 1
