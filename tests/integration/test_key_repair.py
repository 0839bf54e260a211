"""Tests `keelkv restore` of selected keys into a running cluster, and `keelkv backup history`."""

import os
import subprocess
import time

import pytest

from harness import KEELKV, Connection, ReplyError, compute_slot, wait_until
from harness.backup import format_time, run_backup, run_backup_once, run_tool, wait_until_archived
from harness.client_sites import get_site_addresses
from harness.large_values import fill_sorted_set
from harness.processes import read_resident_bytes
from harness.recording_proxy import RecordingProxy
from test_import_export import (
    DEADLINE_MS,
    LIBRARY,
    WithholdingProxy,
    assert_same_data,
    read_cluster,
)


@pytest.fixture
def archive(tmp_path):
    return ["--archive", tmp_path / "archive"]


def execute_all(cluster, *commands):
    with cluster.create_client() as client:
        for command in commands:
            client.execute(*command)


def record_time():
    """Returns a time that is in another millisecond than the writes before and after the call."""
    time.sleep(0.02)
    now = time.time()
    time.sleep(0.02)
    return format_time(now)


def repair_keys(archive, cluster, time_text, *options, check=True):
    arguments = ["--address", cluster.seed_addresses[0], "--time", time_text, "--replace"]
    return run_tool("restore", *archive, *arguments, *options, check=check)


def read_history(archive, *options):
    """Returns the time, the shard and the description of each change."""
    lines = run_tool("backup", "history", *archive, *options).stdout.splitlines()
    rows = [line.split(" ", 3) for line in lines]
    return [(time_text, int(shard), description) for time_text, _, shard, description in rows]


def read_descriptions(archive, *options):
    return [description for _, _, description in read_history(archive, *options)]


def test_only_the_selected_keys_return_to_the_time(start_cluster, archive):
    cluster = start_cluster(shard_count=2)
    slot = compute_slot("p*7")
    same_slot_key = next(key for key in map(str, range(10**6)) if compute_slot(key) == slot)
    other_keys = [same_slot_key, "p*7", "{p17}:gold", "{guild}{p*7}", "{}{p*7}"]
    execute_all(
        cluster,
        ("HSET", "{p*7}:items", "sword", 1),
        ("SET", "session:{p*7}", "token", "PXAT", DEADLINE_MS),
        ("XADD", "{p*7}:mail", "1-1", "text", "hello"),
        ("SET", "{p*7}:replay", "x" * 3_000_000),
        *[("SET", key, "old") for key in other_keys],
        *[("SET", f"price:{index}", "old") for index in range(20)],
    )
    original = read_cluster(cluster)
    with cluster.connect_to_primary() as primary:
        primary.execute("FUNCTION", "LOAD", LIBRARY)
        repair_time = record_time()
        primary.execute("FUNCTION", "LOAD", "REPLACE", LIBRARY.replace("42", "43"))
    execute_all(
        cluster,
        ("HSET", "{p*7}:items", "sword", 0, "stick", 1),
        ("DEL", "session:{p*7}", "{p*7}:mail"),
        ("MSET", "{p*7}:replay", "short", "{p*7}:new", 1),
        *[("SET", key, "new") for key in other_keys],
        *[("SET", f"price:{index}", "new") for index in range(30)],
    )
    run_backup_once(cluster, archive)
    execute_all(cluster, ("SET", "{p*7}:unarchived", 1))
    expected = read_cluster(cluster)

    repair_keys(archive, cluster, repair_time, "--hash-tag", "p*7", "--keep-new-keys")
    for key in (b"{p*7}:items", b"session:{p*7}", b"{p*7}:mail", b"{p*7}:replay"):
        expected[key] = original[key]
    assert_same_data(read_cluster(cluster), expected)

    output = repair_keys(archive, cluster, repair_time, "--hash-tag", "p*7").stdout
    assert "Restored 4 keys" in output and "Deleted 2 other" in output
    del expected[b"{p*7}:new"], expected[b"{p*7}:unarchived"]
    assert_same_data(read_cluster(cluster), expected)

    repair_keys(archive, cluster, repair_time, "--match", "price:*", "--parallel", 2)
    expected = {key: value for key, value in expected.items() if not key.startswith(b"price:")}
    expected |= {key: value for key, value in original.items() if key.startswith(b"price:")}
    assert_same_data(read_cluster(cluster), expected)
    with cluster.connect_to_primary() as primary:
        assert primary.execute("FCALL", "answer", 0) == 43


def test_repair_of_a_hash_tag_holds_only_its_slot(cluster, archive):
    fill = "for i = 1, 2000 do redis.call('SET', ARGV[1] .. i, string.rep(i % 10, 10000)) end"
    rename = "return redis.call('RENAME', ARGV[1], ARGV[2])"
    keys = ["{p}:kept", "{p}:union", "{p}:left", "{q}:arrived"]
    with cluster.connect_to_primary() as primary:
        for index in range(20):
            primary.execute("EVAL", fill, 0, f"{index}:")
            if index == 18:
                primary.execute("MSET", "{p}:kept", 1, "{p}:left", 2)
                cluster.run_cluster("snapshot")
        for tag in ("{p}", "{other}"):
            primary.execute("SADD", f"{tag}:set", *range(40_000))
            primary.execute("SUNIONSTORE", f"{tag}:union", f"{tag}:set")
        primary.execute("EVAL", rename, 0, "{p}:left", "{q}:arrived")
        repair_time = record_time()
        run_backup_once(cluster, archive)
        primary.execute("FLUSHALL")

        arguments = ["--address", cluster.address, "--time", repair_time, "--replace"]
        for selection in [("--match", "*:kept"), ("--hash-tag", "p")]:
            process = subprocess.Popen([KEELKV, "restore", *archive, *arguments, *selection])
            max_resident_bytes = 0
            while os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None:
                max_resident_bytes = max(max_resident_bytes, read_resident_bytes(process.pid))
                time.sleep(0.005)
            print(f"The repair used {max_resident_bytes} bytes")
            assert process.wait() == 0 and max_resident_bytes < 250_000_000
            assert primary.execute("GET", "{p}:kept") == "1"
        assert [primary.execute("EXISTS", key) for key in keys] == [1, 1, 0, 0]
        assert primary.execute("SCARD", "{p}:union") == 40_000

        result = repair_keys(archive, cluster, repair_time, "--hash-tag", "q")
        assert "rebuilding all slots" in result.stderr
        assert primary.execute("GET", "{q}:arrived") == "2"
        for key in ("{p}:union", "{q}:arrived"):
            primary.execute("FLUSHALL")
            result = repair_keys(archive, cluster, repair_time, "--match", f"?{key[1:]}")
            assert "rebuilding all slots" in result.stderr
            assert primary.execute("KEYS", "*") == [key]


def test_keys_that_have_expired_since_are_deleted(cluster, archive):
    deadline_ms = int(time.time() * 1000) + 3000
    execute_all(
        cluster,
        ("SET", "{p}:boost", 1, "PXAT", deadline_ms),
        ("HSETEX", "{p}:small", "PXAT", deadline_ms, "FIELDS", 1, "field", 1),
        ("HSETEX", "{p}:large", "PXAT", deadline_ms, "FIELDS", 1, "field", "x" * 2_000_000),
    )
    repair_time = record_time()
    execute_all(cluster, ("MSET", "{p}:boost", 2, "{p}:small", 2, "{p}:large", 2))
    run_backup_once(cluster, archive)
    time.sleep(max(deadline_ms / 1000 + 0.1 - time.time(), 0))
    repair_keys(archive, cluster, repair_time, "--hash-tag", "p")
    assert read_cluster(cluster) == {}


def test_repeated_requests_of_a_repair_undo_no_later_write(cluster, archive):
    execute_all(cluster, ("MSET", "{p}:small", "old", "{p}:large", "x" * 3_000_000))
    repair_time = record_time()
    overwrite = ("MSET", "{p}:small", "new", "{p}:large", "new", "{p}:created", "new")
    execute_all(cluster, overwrite)
    run_backup_once(cluster, archive)
    with RecordingProxy(cluster.wait_for_primary()["address"]) as proxy:
        repair_keys(archive, proxy, repair_time, "--hash-tag", "p")
        recordings = proxy.list_recordings()
        assert all(name in b"".join(recordings) for name in (b"RESTORE", b"RENAME", b":created"))
        execute_all(cluster, overwrite)
        proxy.replay_recordings(recordings)
    with cluster.create_client() as client:
        assert client.execute("MGET", *overwrite[1::2]) == ["new"] * 3


def make_payment(token, key):
    return ("IDEMPOTENT", token, "INCRBY", key, 100)


@pytest.mark.parametrize(
    "selection", [("--hash-tag", "p"), ("--key", "{p}:gold"), ("--match", "*:gold")]
)
def test_only_undone_writes_apply_again_with_their_tokens(cluster, archive, selection):
    earlier, archived, unarchived = [make_payment(f"{{p}}{name}", "{p}:gold") for name in "abc"]
    unselected = make_payment("{p}d", "p")
    execute_all(cluster, ("SET", "{p}:gold", 900), earlier)
    repair_time = record_time()
    execute_all(cluster, archived, unselected)
    run_backup_once(cluster, archive)
    execute_all(cluster, unarchived)
    with cluster.connect_to_primary() as primary:
        primary.execute_pipeline([make_payment(f"{{p}}{index}", "p") for index in range(3000)])
        output = repair_keys(archive, cluster, repair_time, *selection).stdout
        replies = primary.execute_pipeline([earlier, archived, unarchived, unselected, archived])
        assert replies == [1000, 1100, 1200, 100, 1100]
        assert primary.execute("MGET", "{p}:gold", "p") == ["1200", "300100"]
        assert "Deleted 2 idempotency tokens, and invalidated 0" in output


def test_later_restore_brings_back_the_tokens_of_its_writes(start_cluster, archive):
    cluster, new_cluster = start_cluster(), start_cluster(shard_count=2)
    payment = make_payment("{p}a", "{p}:gold")
    purchase = ("IDEMPOTENT", "{p}b", "MSET", "{p}:gems", 0, "{p}:sword", 1)
    execute_all(cluster, ("SET", "{p}:gold", 1000))
    early_time = record_time()
    execute_all(cluster, payment, purchase)
    late_time = record_time()
    run_backup_once(cluster, archive)
    repair_keys(archive, cluster, early_time, "--hash-tag", "p")
    repair_keys(archive, cluster, late_time, "--key", "{p}:sword")
    with cluster.connect_to_primary() as primary, pytest.raises(ReplyError, match="has undone"):
        primary.execute(*purchase)
    repair_keys(archive, cluster, late_time, "--hash-tag", "p")
    repair_keys(archive, new_cluster, late_time)
    for target in (cluster, new_cluster):
        with target.create_client() as client:
            assert [client.execute(*payment), client.execute(*purchase)] == [1100, "OK"]
            assert client.execute("GET", "{p}:gold") == "1100"


@pytest.mark.parametrize("is_flushed", [False, True])
def test_whole_restore_deletes_the_tokens_of_the_writes_that_it_undoes(
    cluster, archive, is_flushed
):
    payments = [make_payment("{p}a", "{p}:gold"), make_payment("{p}b", "{p}:new")]
    execute_all(cluster, ("SET", "{p}:gold", 1000))
    restore_time = record_time()
    execute_all(cluster, *payments)
    run_backup_once(cluster, archive)
    with cluster.connect_to_primary() as primary:
        if is_flushed:
            primary.execute("FLUSHALL")
        repair_keys(archive, cluster, restore_time)
        assert primary.execute_pipeline(payments) == [1100, 100]
        assert primary.execute("MGET", "{p}:gold", "{p}:new") == ["1100", "100"]


def test_tokens_of_large_commands_stop_no_restore(start_cluster, archive):
    cluster, new_cluster = start_cluster(), start_cluster()
    large_pop = ("IDEMPOTENT", "{s}b", "LPOP", "{s}queue", 69)
    with cluster.connect_to_primary() as primary:
        primary.execute_pipeline([("SET", "gold:1", 1), ("SADD", "{s}set", *range(100_000))])
        primary.execute("IDEMPOTENT", "{s}a", "EX", 1, "SUNIONSTORE", "{s}union", "{s}set")
        primary.execute_pipeline([("RPUSH", "{s}queue", "x" * 1_000_000)] * 70)
        primary.execute(*large_pop)
        wait_until(lambda: "\nidempotency_tokens:1\r" in primary.execute("INFO"), "a token expires")
    repair_time = record_time()
    run_backup_once(cluster, archive)
    repair_keys(archive, cluster, repair_time, "--match", "gold:*")
    repair_keys(archive, new_cluster, repair_time)
    with new_cluster.connect_to_primary() as primary:
        refusal, *replies = primary.execute_pipeline([large_pop, ("LLEN", "{s}queue")])
        assert (refusal.code, replies) == ("ERR", [1])


def test_partly_undone_request_is_neither_replayed_nor_repeated(cluster, archive):
    purchase = ("IDEMPOTENT", "{p}a", "MSET", "{p}:gold", 0, "{p}:sword", 1)
    execute_all(cluster, ("SET", "{p}:gold", 100))
    repair_time = record_time()
    execute_all(cluster, purchase)
    run_backup_once(cluster, archive)
    with cluster.connect_to_primary() as primary:
        repair_keys(archive, cluster, repair_time, "--hash-tag", "p", "--keep-new-keys")
        with pytest.raises(ReplyError, match="a repair has undone"):
            primary.execute(*purchase)
        assert primary.execute("MGET", "{p}:gold", "{p}:sword") == ["100", "1"]
        repair_keys(archive, cluster, repair_time, "--hash-tag", "p")
        assert primary.execute(*purchase) == "OK"
        assert primary.execute("MGET", "{p}:gold", "{p}:sword") == ["0", "1"]


class PayingProxy(RecordingProxy):
    """Executes `payment` just before it forwards the first request with `trigger`."""

    def __init__(self, cluster, payment, trigger=b"RESTORE"):
        super().__init__(cluster.wait_for_primary()["address"])
        self._cluster, self._payments, self._trigger = cluster, [payment], trigger

    def inspect_recording(self, recording):
        if self._trigger in recording and self._payments:
            execute_all(self._cluster, self._payments.pop())


@pytest.mark.parametrize("key", ["{p}:gold", "{p}:created"])
def test_write_that_a_running_repair_undoes_is_not_confirmed_again(cluster, archive, key):
    execute_all(cluster, ("SET", "{p}:gold", 1000))
    repair_time = record_time()
    run_backup_once(cluster, archive)
    payment = make_payment("{p}a", key)
    with PayingProxy(cluster, payment) as proxy:
        repair_keys(archive, proxy, repair_time, "--hash-tag", "p")
    with cluster.connect_to_primary() as primary:
        with pytest.raises(ReplyError, match="a repair has undone"):
            primary.execute(*payment)
        assert primary.execute("MGET", "{p}:gold", "{p}:created") == ["1000", None]


@pytest.mark.parametrize("selection", [("--key", "{p}:reward"), ("--match", "*:reward")])
def test_token_of_a_key_that_was_created_and_deleted_is_removed(cluster, archive, selection):
    payment = make_payment("{p}a", "{p}:reward")
    pop = ("IDEMPOTENT", "{p}b", "LMPOP", 2, "{p}:reward", "{p}:queue", "LEFT")
    execute_all(cluster, ("SET", "other", 1))
    repair_time = record_time()
    execute_all(cluster, payment, ("DEL", "{p}:reward"), ("RPUSH", "{p}:queue", "a", "b"), pop)
    run_backup_once(cluster, archive)
    repair_keys(archive, cluster, repair_time, *selection)
    with cluster.connect_to_primary() as primary:
        assert primary.execute_pipeline([pop, payment]) == [["{p}:queue", ["a"]], 100]
        assert primary.execute_pipeline([("GET", "{p}:reward"), ("LLEN", "{p}:queue")]) == [
            "100",
            1,
        ]


def test_pattern_repair_keeps_the_tokens_of_other_keys_that_it_can_name(cluster, archive):
    archived_pop = ("IDEMPOTENT", "{q}a", "LPOP", "{q}:absent")
    unarchived_requests = [
        ("IDEMPOTENT", "{q}b", "DEL", "{q}:in-snapshot"),
        ("IDEMPOTENT", "{q}c", "DEL", "{q}:in-log"),
        make_payment("{q}d", "{q}:in-cluster"),
    ]
    payment = make_payment("{p}a", "{p}:reward")
    execute_all(cluster, ("SET", "{q}:in-snapshot", 1))
    cluster.run_cluster("snapshot")
    run_backup_once(cluster, archive)
    repair_time = record_time()
    execute_all(cluster, ("SET", "{q}:in-log", 1), archived_pop)
    run_backup_once(cluster, archive)
    execute_all(cluster, *unarchived_requests, payment, ("DEL", "{p}:reward"))
    assert (
        "invalidated 1 " in repair_keys(archive, cluster, repair_time, "--match", "*:reward").stdout
    )
    with cluster.connect_to_primary() as primary:
        assert primary.execute_pipeline([archived_pop, *unarchived_requests]) == [None, 1, 1, 100]
        with pytest.raises(ReplyError, match="a repair has undone"):
            primary.execute(*payment)


def test_token_of_a_script_follows_its_key_in_another_slot(start_cluster, archive):
    cluster, new_cluster = start_cluster(), start_cluster()
    payment = ("IDEMPOTENT", "{p}a", "EVAL", "return redis.call('INCRBY', '{q}:gold', 100)", 0)

    def resend_after_repair(target, time_text, *selection):
        repair_keys(archive, target, time_text, *selection)
        with target.connect_to_primary() as primary:
            reply, gold = primary.execute_pipeline([payment, ("GET", "{q}:gold")])
        return "refused" if "a repair has undone" in str(reply) else reply, gold

    execute_all(cluster, ("SET", "{q}:gold", 1000))
    early_time = record_time()
    execute_all(cluster, payment)
    late_time = record_time()
    run_backup_once(cluster, archive)
    for selection in [("--hash-tag", "q"), ("--match", "*")]:
        assert resend_after_repair(cluster, late_time, *selection) == (1100, "1100")
    assert resend_after_repair(cluster, early_time, "--hash-tag", "q") == ("refused", "1000")
    assert resend_after_repair(new_cluster, late_time, "--key", "{q}:gold") == ("refused", "1100")
    assert resend_after_repair(new_cluster, late_time) == (1100, "1100")
    assert resend_after_repair(new_cluster, early_time) == (1100, "1100")


@pytest.mark.parametrize("token_tag, key_tag", ["pq", "qp"])
def test_resend_between_pattern_repairs_keeps_a_token(cluster, archive, token_tag, key_tag):
    key = f"{{{key_tag}}}:gold"
    payment = make_payment(f"{{{token_tag}}}a", key)
    with cluster.connect_to_endpoint() as endpoint:
        endpoint.execute("SET", key, 1000)
        early_time = record_time()
        assert endpoint.execute(*payment) == 1100
        late_time = record_time()
        run_backup_once(cluster, archive)
        repair_keys(archive, cluster, early_time, "--match", "*:gold")
        assert endpoint.execute(*payment) == 1100
        repair_keys(archive, cluster, late_time, "--match", "*:gold")
        with pytest.raises(ReplyError, match="a repair has undone"):
            endpoint.execute(*payment)
        assert endpoint.execute("GET", key) == "1100"


def test_resend_between_repairs_keeps_a_token_with_a_large_reply(cluster, archive):
    large_pop = ("IDEMPOTENT", "{s}a", "LPOP", "{s}queue", 34)
    with cluster.connect_to_primary() as primary:
        primary.execute_pipeline([("RPUSH", "{s}queue", "x" * 1_000_000)] * 35)
        early_time = record_time()
        primary.execute(*large_pop)
        late_time = record_time()
        run_backup_once(cluster, archive)
        repair_keys(archive, cluster, early_time, "--hash-tag", "s")
        assert len(primary.execute(*large_pop)) == 34
        repair_keys(archive, cluster, late_time, "--hash-tag", "s")
        with pytest.raises(ReplyError, match="a repair has undone"):
            primary.execute(*large_pop)
        assert primary.execute("LLEN", "{s}queue") == 1


@pytest.mark.parametrize("pattern", ["*:gold", "*:rank"])
def test_token_that_a_reference_has_restored_survives_a_partial_repair(cluster, archive, pattern):
    increments = [("INCR", "player:{q}:gold"), ("INCR", "player:{r}:rank")]
    block = [("MULTI",), ("IDEMPOTENT", "{p}a"), *increments, ("EXEC",)]
    with cluster.connect_to_endpoint() as endpoint:
        endpoint.execute("SET", "other", 1)
        early_time = record_time()
        assert endpoint.execute_pipeline(block)[-1] == ["OK", 1, 1]
        late_time = record_time()
        run_backup_once(cluster, archive)
        repair_keys(archive, cluster, early_time, "--match", "player:*")
        repair_keys(archive, cluster, late_time, "--match", "player:*")
        repair_keys(archive, cluster, early_time, "--match", pattern)
        assert "a repair has undone" in str(endpoint.execute_pipeline(block)[-1])


def test_restore_keeps_the_fences_of_an_earlier_one(cluster, archive):
    execute_all(cluster, ("SET", "gold", "archived"))
    restore_time = record_time()
    run_backup_once(cluster, archive)
    address = cluster.wait_for_primary()["address"]
    with WithholdingProxy(address, b"ABSTTL") as proxy:
        repair_keys(archive, proxy, restore_time)
    repair_keys(archive, cluster, restore_time)
    with Connection(address) as primary:
        primary.execute("SET", "gold", "live")
        primary.socket.sendall(proxy.withheld_bytes)
        assert primary.read_reply().code == "FENCED"
        assert primary.execute("GET", "gold") == "live"


def test_token_of_a_large_result_names_only_its_destination(cluster, archive):
    union = ("IDEMPOTENT", "{p}a", "ZUNIONSTORE", "{p}:result", 1, "{p}:source")
    with cluster.connect_to_primary() as primary:
        fill_sorted_set(primary, "{p}:source", 300_000)
        repair_time = record_time()
        member_count = primary.execute(*union)
        run_backup_once(cluster, archive)
        output = repair_keys(archive, cluster, repair_time, "--key", "{p}:result").stdout
        assert "Deleted 1 idempotency tokens, and invalidated 0" in output
        assert primary.execute_pipeline([union, ("ZCARD", "{p}:result")]) == [member_count] * 2


def test_tokens_of_release_0_3_are_deleted_only_if_their_match_is_certain(cluster, archive):
    """Each token is rewritten in format 3, with the 32-bit scope that plain TOKENSCAN returns."""
    payments = [make_payment(f"{{{tag}}}a", f"{{{tag}}}:gold") for tag in "pqr"]
    repair_time = record_time()
    execute_all(cluster, *payments)
    with Connection(cluster.wait_for_primary()["address"], decode=False) as primary:
        for key in ("{p}", "{q}", "{r}"):
            name, scope = primary.execute("TOKENSCAN", key, 0)[1]
            assert len(scope) == 8
            value = bytes([3, 2, *[0] * 8, len(scope)]) + scope + b":100\r\n"
            primary.execute("TOKENSET", key, name, value, DEADLINE_MS)
    run_backup_once(cluster, archive)
    for selection in [("--hash-tag", "p"), ("--key", "{q}:gold"), ("--match", "{r}:*")]:
        repair_keys(archive, cluster, repair_time, *selection)
    with cluster.connect_to_primary() as primary:
        *replies, refusal = primary.execute_pipeline(payments)
        assert replies == [100, 100] and "a repair has undone" in str(refusal)
        assert primary.execute("DBSIZE") == 2


def test_history_and_repair_read_the_records_of_forwarded_writes(cluster, archive):
    with Connection(get_site_addresses(cluster, "b")[0]) as client:
        client.execute("SET", "{p}:gold", 100)
        fill_sorted_set(client, "{p}:board", 50_000)
        client.execute("ZUNIONSTORE", "{p}:next", 1, "{p}:board", "WEIGHTS", 2)
        repair_time = record_time()
        client.execute("DEL", "{p}:gold", "{p}:next")
        run_backup_once(cluster, archive)
        assert len(read_history(archive, "--key", "{p}:gold")) == 2
        assert "large command" in read_descriptions(archive, "--key", "{p}:next")[0]
        repair_keys(archive, cluster, repair_time, "--hash-tag", "p")
        commands = [("GET", "{p}:gold"), ("ZCARD", "{p}:next")]
        assert client.execute_pipeline(commands) == ["100", 50_000]


def test_history_and_repair_follow_a_key_through_resharding(cluster, archive):
    keys = [f"player:{index}" for index in range(20)]
    with run_backup(cluster, archive):
        execute_all(cluster, *[("HSET", key, "gold", 1) for key in keys])
        wait_until_archived(archive)
        cluster.run_cluster("reshard", "--shards", 2)
        execute_all(cluster, *[("HINCRBY", key, "gold", 1) for key in keys])
        with cluster.connect_to_primary(1) as primary:
            key = primary.execute("RANDOMKEY")
            record_time()
            primary.execute("FLUSHALL")
        execute_all(cluster, ("SET", key, "line\nbreak"))
        wait_until_archived(archive)
        cluster.run_cluster("reshard", "--shards", 1)
        execute_all(cluster, ("PEXPIREAT", key, DEADLINE_MS), ("RENAME", key, f"{{{key}}}"))
        wait_until_archived(archive)

    history = read_history(archive, "--key", key)
    assert [change[1:] for change in history] == [
        (0, f'"{key}" set field "gold" to "1"'),
        (1, f'"{key}" set field "gold" to "2"'),
        (1, "FLUSHALL"),
        (1, f'"{key}" set to "line\\nbreak"'),
        (0, f'"{key}" expire at 2100-01-01T00:00:00.000Z'),
        (0, f'"{key}" rename to "{{{key}}}"'),
    ]
    assert read_history(archive) == [history[2]]
    times = ["--since", history[1][0], "--until", history[3][0]]
    assert read_history(archive, "--key", key, *times) == history[1:4]
    # The time of a change restores the state before it.
    with cluster.create_client() as client:
        for change_index, expected_gold in [(2, "2"), (1, "1"), (0, None)]:
            repair_keys(archive, cluster, history[change_index][0], "--key", key)
            assert client.execute("HGET", key, "gold") == expected_gold


def test_result_of_a_large_command_is_listed_and_restored(cluster, archive):
    for first_index in range(0, 100_000, 1000):
        pairs = [item for index in range(first_index, first_index + 1000) for item in (index,) * 2]
        execute_all(cluster, ("ZADD", "{s}board", *pairs))
    execute_all(cluster, ("ZUNIONSTORE", "{s}next", 1, "{s}board", "WEIGHTS", 2))
    expected = read_cluster(cluster)
    execute_all(cluster, ("ZREMRANGEBYRANK", "{s}next", 0, 60_000))
    run_backup_once(cluster, archive)

    history = read_history(archive, "--key", "{s}next")
    assert [change[2] for change in history] == ['"{s}next" result of a large command'] * 2
    descriptions = read_descriptions(archive, "--match", "*board")
    assert len(descriptions) == 100 and descriptions[-1].endswith(", and 992 more")
    repair_keys(archive, cluster, history[1][0], "--key", "{s}next")
    assert_same_data(read_cluster(cluster), expected)


def test_history_starts_at_a_snapshot_of_a_resharded_cluster(cluster, archive):
    cluster.run_cluster("reshard", "--shards", 2)
    key = cluster.find_key_in_shard(1)
    execute_all(cluster, ("SET", key, "before"))
    cluster.run_cluster("snapshot")
    run_backup_once(cluster, archive)
    since = record_time()
    execute_all(cluster, ("DEL", key))
    run_backup_once(cluster, archive)
    assert read_descriptions(archive, "--key", key, "--since", since) == [f'"{key}" delete']
    assert "may lack changes" in run_tool("backup", "history", *archive).stderr


def test_invalid_arguments_change_nothing(cluster, archive):
    execute_all(cluster, ("SET", "{p}", "old"))
    time_option = ["--time", record_time()]
    execute_all(cluster, ("MSET", "{p}", "new", "{p}:new", 1))
    run_backup_once(cluster, archive)
    expected = read_cluster(cluster)
    for options, message in [
        (["--replace", "--hash-tag", "p"], "need --time"),
        ([*time_option, "--hash-tag", "p"], "--replace"),
        ([*time_option, "--replace", "--hash-tag", "{p}"], "between the braces"),
        ([*time_option, "--replace", "--hash-tag", ""], "between the braces"),
        ([*time_option, "--replace", "--hash-tag", "p", "--match", "*"], "excludes"),
        ([*time_option, "--replace", "--keep-new-keys"], "needs --key"),
        (["--time", "", "--replace"], "is not like"),
        (["--time", "2100-01-01T00:00:00Z", "--replace", "--hash-tag", "p"], "archived only until"),
    ]:
        result = run_tool("restore", *archive, "--address", cluster.address, *options, check=False)
        assert result.returncode != 0 and message in result.stderr
    assert "Restored 0 keys" in repair_keys(archive, cluster, time_option[1], "--match", "").stdout
    assert read_cluster(cluster) == expected


def test_token_invalidation_ignores_the_entry_of_a_migration(cluster):
    invalidation = ("TOKENDEL", "{a}", "migration:1", "INVALIDATE")
    with cluster.connect_to_primary() as primary:
        primary.execute("MIGRATION", "BEGIN", "{a}", 7)
        primary.execute("MIGRATION", "LOAD", "{a}", 7, 0, 0, len(invalidation), *invalidation)
        assert primary.execute("MIGRATION", "READ", "{a}") == [0, ""]
