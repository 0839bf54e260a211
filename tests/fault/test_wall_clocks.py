"""One machine's wrong clock changes no answer, and no replica shows what has expired."""

import os
import signal
import time
from contextlib import nullcontext

import pytest

from harness import SITES, Connection, ReplyError, wait_until
from harness.metrics import get_metrics_address, read_metrics
from harness.paths import KEELKV_INSTRUMENTED

pytestmark = pytest.mark.prefers_memory

HOUR_S = 3600
# Covers rounding, and the delay of a clock sample on a busy machine.
CLOCK_ERROR_MS = 1000


def read_time_ms():
    return time.time_ns() // 1_000_000


def sleep_until(time_ms):
    time.sleep(max(0, time_ms + 1 - read_time_ms()) / 1000)


def assert_uses_real_time(read_server_time_ms):
    earliest_ms = read_time_ms() - CLOCK_ERROR_MS
    assert earliest_ms <= read_server_time_ms() <= read_time_ms() + CLOCK_ERROR_MS


def list_clock_problems(cluster):
    return [str(problem) for problem in cluster.get_status()["problems"] if "clock" in str(problem)]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(has_clock_shim=True)


@pytest.mark.parametrize("role", ["data", "log"])
def test_clock_that_is_briefly_ahead_expires_nothing(cluster, role):
    clock = cluster.get_clocks(cluster.wait_for_primary()["node"].replace("data", role)).wall
    with cluster.connect_to_primary() as primary:
        primary.execute("SET", "session", 1, "EX", 1800)
        primary.execute("HSETEX", "items", "EX", 1800, "FIELDS", 1, "boost", 1)
        payment = ("IDEMPOTENT", "{gold}payment", "INCR", "gold")
        assert primary.execute(*payment) == 1
        for change_clock in (lambda: clock.shift_by(HOUR_S), clock.reset):
            change_clock()
            end_time = time.monotonic() + 0.5
            while time.monotonic() < end_time:
                assert primary.execute("GET", "session") == "1"
                assert primary.execute("HGET", "items", "boost") == "1"
                assert primary.execute(*payment) == 1


@pytest.mark.parametrize("offset_s", [HOUR_S, -HOUR_S])
def test_commands_take_no_time_from_a_wrong_clock(cluster, offset_s):
    cluster.get_clocks(cluster.wait_for_primary()["node"]).wall.shift_by(offset_s)
    with cluster.connect_to_primary() as primary:
        execute = primary.execute

        def read_lifetime_start(lifetime_s):
            execute("SET", "key", 1, "EX", lifetime_s)
            return execute("PEXPIRETIME", "key") - 1000 * lifetime_s

        def convert_to_ms(reply):
            return int(reply[0]) * 1000 + int(reply[1]) // 1000

        assert_uses_real_time(lambda: read_lifetime_start(30))
        assert_uses_real_time(lambda: read_lifetime_start(1800))
        assert_uses_real_time(lambda: execute("PEXPIRETIME", "key") - execute("PTTL", "key"))
        assert_uses_real_time(lambda: int(execute("XADD", "events", "*", "f", 1).split("-")[0]))
        assert_uses_real_time(lambda: convert_to_ms(execute("TIME")))
        assert_uses_real_time(
            lambda: convert_to_ms(execute("EVAL", "return redis.call('TIME')", 0))
        )
        execute("SET", "offer", 1, "PXAT", read_time_ms() + 600_000)
        assert execute("GET", "offer") == "1"


@pytest.mark.parametrize("fault", ["stop", "behind", "ahead"])
def test_key_expires_at_its_deadline_whatever_the_primary_clock_shows(cluster, fault):
    clock = cluster.get_clocks(cluster.wait_for_primary()["node"]).wall
    if fault == "stop":
        clock.stop()
    else:
        clock.shift_by(HOUR_S if fault == "ahead" else -HOUR_S)
    with cluster.connect_to_primary() as primary:
        deadline_ms = read_time_ms() + 500
        primary.execute("SET", "lock", 1, "PXAT", deadline_ms)
        while read_time_ms() <= deadline_ms + 2:
            assert primary.execute("GET", "lock") == "1" or read_time_ms() >= deadline_ms
        assert primary.execute("GET", "lock") is None


def create_suspender(cluster, missed_s=0.12):
    """Returns a function that suspends the machine of the current primary."""
    node = cluster.wait_for_primary()["node"]
    clocks = cluster.get_clocks(node)
    pid = cluster.get_node(node)["pid"]

    def suspend():
        os.kill(pid, signal.SIGSTOP)
        time.sleep(missed_s + 0.01)
        clocks.wall.shift_by(-missed_s)
        clocks.elapsed.shift_by(-missed_s)
        os.kill(pid, signal.SIGCONT)

    return suspend


@pytest.fixture
def suspend_primary(cluster):
    return create_suspender(cluster)


def execute_in_turn(client, writes):
    for write in writes:
        client.execute(*write)


def check_lifetimes_after_suspension(cluster, suspend_primary, execute_writes=execute_in_turn):
    lifetime_ms = 1_800_000
    writes = [
        ("SET", "{a}session", 1, "PX", lifetime_ms),
        ("COPY", "{a}session", "{a}copy"),
        ("HSETEX", "{a}items", "PX", lifetime_ms, "FIELDS", 1, "boost", 1),
        ("PEXPIRE", "{a}items", lifetime_ms),
    ]
    with cluster.create_client() as client:

        def read_deadlines():
            deadlines = [
                client.execute("PEXPIRETIME", f"{{a}}{name}")
                for name in ("session", "copy", "items")
            ]
            return deadlines + client.execute("HPEXPIRETIME", "{a}items", "FIELDS", 1, "boost")

        client.execute("SET", "{a}earlier", 1, "PX", lifetime_ms)
        earlier_deadline_ms = client.execute("PEXPIRETIME", "{a}earlier")
        time.sleep(1)
        suspend_primary()
        min_deadline_ms = read_time_ms() + lifetime_ms - 3
        execute_writes(client, writes)
        wait_until(lambda: min(read_deadlines()) >= min_deadline_ms, "no deadline is early", 10)
        assert client.execute("PEXPIRETIME", "{a}earlier") == earlier_deadline_ms


def test_long_lifetimes_that_follow_a_suspension_are_not_shortened(cluster, suspend_primary):
    check_lifetimes_after_suspension(cluster, suspend_primary)


@pytest.mark.soak
@pytest.mark.parametrize("bug", ["bug_keep_short_deadlines", ""])
def test_lifetime_check_catches_deliberate_bug(start_cluster, bug):
    """The log nodes are paused, because writes that follow a clock sample need no extension."""
    cluster = start_cluster(
        has_clock_shim=True,
        executable=KEELKV_INSTRUMENTED,
        environment={"KEELKV_ENABLE": bug},
        settings={"log.lease_duration": "10s", "server.write_timeout": "20s"},
    )
    # The writes must execute within missed_s. A primary that has missed 1 s steps down.
    suspend_primary = create_suspender(cluster, missed_s=0.8)
    log_nodes = [f"log-{site}1" for site in SITES]

    def suspend_without_samples():
        cluster.pause_nodes(*log_nodes)
        suspend_primary()

    def execute_before_sample(_client, writes):
        for write in writes:
            writer.send_command(*write)
        last_command = f"cmdstat_{writes[-1][0].lower()}:"
        wait_until(
            lambda: last_command in observer.execute("INFO", "commandstats"), "the writes execute"
        )
        cluster.resume_nodes(*log_nodes)
        assert [writer.read_reply() for _ in writes] == ["OK", 1, 1, 1]

    with (
        cluster.connect_to_primary() as writer,
        cluster.connect_to_primary() as observer,
        pytest.raises(TimeoutError, match="no deadline is early") if bug else nullcontext(),
    ):
        check_lifetimes_after_suspension(cluster, suspend_without_samples, execute_before_sample)


def test_short_suspension_with_stopped_clocks_moves_no_deadline(cluster, suspend_primary):
    with cluster.create_client() as client:
        deadline_ms = read_time_ms() + 500
        client.execute("SET", "old lock", 1, "PXAT", deadline_ms)
        sleep_until(deadline_ms - 100)
        suspend_primary()
        assert client.execute("GET", "old lock") is None
        time.sleep(0.2)
        suspend_primary()
        start_ms = read_time_ms()
        client.execute("SET", "new lock", 1, "PX", 30_000)
        assert client.execute("PEXPIRETIME", "new lock") >= start_ms + 30_000 - 2


REFUSAL_CODES = {"MOVED", "CLUSTERDOWN", "READONLY"}
EXPIRED_READS = [
    [("GET", "{a}session")],
    [("EXISTS", "{a}session")],
    [("PTTL", "{a}session")],
    [("MGET", "{a}profile", "{a}session")],
    [("HGET", "{a}items", "boost")],
    [("HGETALL", "{a}items")],
    [("KEYS", "*")],
    [("DBSIZE",)],
    [("CLUSTER", "COUNTKEYSINSLOT", 15495)],
    [("SCAN", 0, "COUNT", 100)],
    [("EVAL_RO", "return redis.pcall('GET', '{a}session')", 1, "{a}profile")],
    [("MULTI",), ("GET", "{a}profile"), ("GET", "{a}session"), ("EXEC",)],
]


def read_reply_or_error(connection, command):
    try:
        return connection.execute(*command)
    except ReplyError as error:
        return error


def write_expiring_data(cluster, lifetime_ms):
    """Returns the deadline of the key {a}session, and of the field boost of {a}items."""
    deadline_ms = read_time_ms() + lifetime_ms
    with cluster.connect_to_primary() as primary:
        primary.execute("SET", "{a}profile", "kept")
        primary.execute("SET", "{a}session", 1, "PXAT", deadline_ms)
        primary.execute("HSET", "{a}items", "sword", 1, "boost", 1)
        primary.execute("HPEXPIREAT", "{a}items", deadline_ms, "FIELDS", 1, "boost")
    cluster.wait_until_replicated()
    return deadline_ms


@pytest.mark.parametrize("fault", ["none", "behind", "ahead", "suspended"])
@pytest.mark.parametrize("read_mode", ["confirmed", "lease"])
def test_isolated_replica_gives_no_answer_about_a_passed_deadline(start_cluster, read_mode, fault):
    cluster = start_cluster(has_clock_shim=True, settings={"log.read_mode": read_mode})
    write_expiring_data(cluster, 1000 * HOUR_S)
    node = cluster.get_shard()["replicas"][0]["node"]
    with cluster.connect_to_replica() as replica:
        assert replica.execute("GET", "{a}session") == "1"
        cluster.isolate_site(cluster.get_site(node))
        # Two hours pass on every machine whose clock is right.
        offsets_s = {"none": 2 * HOUR_S, "behind": -HOUR_S, "ahead": 9 * HOUR_S, "suspended": 0}
        for other in cluster.get_status()["nodes"]:
            offset_s = offsets_s[fault] if other["name"] == node else 2 * HOUR_S
            cluster.get_clocks(other["name"]).wall.shift_by(offset_s)
        if fault == "suspended":
            cluster.get_clocks(node).wall.stop()
            cluster.get_clocks(node).elapsed.stop()
        # A step looks like a suspension, so the node does not trust its users either.
        refuses_all_reads = read_mode == "confirmed" and fault != "suspended"
        for commands in EXPIRED_READS:
            *queue_replies, last_reply = [read_reply_or_error(replica, item) for item in commands]
            errors = [reply for reply in queue_replies if isinstance(reply, ReplyError)]
            assert refuses_all_reads or not errors, commands
            assert all(error.code in REFUSAL_CODES for error in errors), errors
            assert isinstance(last_reply, ReplyError), (commands, last_reply)
            assert last_reply.code in ({"EXECABORT"} if errors else REFUSAL_CODES), commands
        if refuses_all_reads:
            for key in ("{a}session", "{a}profile"):
                with pytest.raises(ReplyError, match="^(MOVED|CLUSTERDOWN)"):
                    replica.execute("GET", key)
        else:
            assert replica.execute("GET", "{a}profile") == "kept"


@pytest.mark.parametrize("offset_s", [HOUR_S, -HOUR_S])
def test_connected_replica_with_a_wrong_clock_follows_the_log(cluster, offset_s):
    cluster.get_clocks(cluster.get_shard()["replicas"][0]["node"]).wall.shift_by(offset_s)
    with cluster.connect_to_primary() as primary:
        primary.execute("SET", "{a}offer", "kept", "EX", 1800)
    sleep_until(write_expiring_data(cluster, 300) + 2)
    with cluster.connect_to_replica() as replica:

        def read_unless_redirected():
            try:
                assert replica.execute("DBSIZE") == 3
                return [sorted(replica.execute("KEYS", "*")), replica.execute("HKEYS", "{a}items")]
            except ReplyError:
                return None

        replies = wait_until(read_unless_redirected, "the replica answers")
        assert replies == [["{a}items", "{a}offer", "{a}profile"], ["sword"]]


def test_transaction_that_waits_for_clock_samples_applies_once(cluster):
    with cluster.connect_to_primary() as primary, Connection(primary.address) as subscriber:
        subscriber.execute("SUBSCRIBE", "events")
        primary.execute("WATCH", "{a}count")
        primary.execute("MULTI")
        primary.execute("INCR", "{a}count")
        primary.execute("PUBLISH", "events", "counted")
        primary.execute("SET", "{a}lock", 1, "EX", 30)
        assert primary.execute("EXEC")[0] == 1
        primary.execute("PUBLISH", "events", "end")
        assert [subscriber.read_reply()[2] for _ in range(2)] == ["counted", "end"]


@pytest.mark.parametrize("node", ["data-b1", "log-c1"])
def test_status_names_the_node_whose_clock_is_off(cluster, node):
    cluster.get_clocks(node).wall.shift_by(-HOUR_S)
    (problem,) = wait_until(lambda: list_clock_problems(cluster), "status reports the clock")
    assert node in problem and "behind" in problem
    address = get_metrics_address(cluster, "data-b1")
    wait_until(
        lambda: abs(read_metrics(address).get("keelkv_clock_offset_seconds", 0) + HOUR_S) < 1,
        "the metric shows the offset",
    )
    cluster.get_clocks(node).wall.reset()
    cluster.wait_until_healthy()


def test_expiry_resumes_after_all_clocks_were_ahead(cluster):
    clocks = [cluster.get_clocks(node["name"]).wall for node in cluster.get_status()["nodes"]]
    with cluster.connect_to_primary() as primary:
        primary.execute("SET", "session", 1, "EX", 1800)
        for clock in clocks:
            clock.shift_by(HOUR_S)
        wait_until(lambda: primary.execute("DBSIZE") == 0, "the session expires")
        wait_until(lambda: "db0:keys=1" not in primary.execute("INFO", "keyspace"), "it is deleted")
        for clock in clocks:
            clock.reset()
        wait_until(lambda: int(primary.execute("TIME")[0]) <= time.time(), "the time returns")
        primary.execute("SET", "lock", 1, "PX", 50)
        wait_until(lambda: primary.execute("GET", "lock") is None, "the lock expires")


def test_only_remaining_log_node_extends_no_lifetime(start_cluster):
    """The long lease keeps the primary in its term until the other members' samples are too old."""
    settings = {"log.lease_duration": "6s", "server.write_timeout": "20s"}
    cluster = start_cluster(has_clock_shim=True, settings=settings)
    cluster.get_clocks("log-c1").wall.shift_by(3600)
    with cluster.connect_to_primary() as connection:
        cluster.pause_nodes("log-a1", "log-b1")
        time.sleep(1.3)
        connection.send_command("SET", "lock", 1, "EX", 30)
        time.sleep(0.3)
        cluster.resume_nodes("log-a1", "log-b1")
        assert connection.read_reply() == "OK"
        assert 0 < connection.execute("TTL", "lock") <= 30
