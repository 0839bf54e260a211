"""On an endpoint and through a router, commands without keys cover the whole cluster."""

import hashlib
import itertools
from collections import Counter
from contextlib import ExitStack

import pytest

from harness import ENDPOINT_KINDS, Connection, ReplyError, compute_slot, wait_until
from harness.info import read_info
from harness.keyspace import add_keys, scan_keys

LIBRARY = "#!lua name=shop\nredis.register_function('price', function() return {} end)"


@pytest.fixture(params=[*ENDPOINT_KINDS, "router"])
def kind(request):
    return request.param


@pytest.fixture
def connect(routed_cluster, kind):
    """Returns a function that connects to the endpoint of a site. The cluster is empty at first."""
    addresses = dict(zip("abc", routed_cluster.get_entry_addresses(kind), strict=True))
    with ExitStack() as cleanup:

        def open_connection(site="a"):
            return cleanup.enter_context(Connection(addresses[site]))

        with routed_cluster.connect_to_endpoint() as connection:
            for command in (["FLUSHALL"], ["SCRIPT", "FLUSH"], ["FUNCTION", "FLUSH"]):
                connection.execute(*command)
        yield open_connection


@pytest.fixture(scope="module")
def shard_keys(routed_cluster):
    return [routed_cluster.find_key_in_shard(shard_id) for shard_id in range(3)]


def compute_sha(script):
    return hashlib.sha1(script.encode()).hexdigest()


def assert_error(connection, pattern, *command):
    with pytest.raises(ReplyError, match=pattern):
        connection.execute(*command)


def list_clients(connection, *filters):
    lines = connection.execute("CLIENT", "LIST", *filters).splitlines()
    return [dict(field.split("=", 1) for field in line.split()) for line in lines]


def test_keyspace_commands_cover_all_shards(client):
    assert client.execute("SCAN", 0) == ["0", []]
    assert client.execute("RANDOMKEY") is None
    keys = add_keys(client, 200)
    assert client.execute("DBSIZE") == 200
    assert sorted(client.execute("KEYS", "*")) == keys
    assert client.execute("KEYS", keys[7]) == [keys[7]]
    assert client.execute("SCAN", 0, "COUNT", 1000)[0] == "0"
    assert scan_keys([client], "TYPE", "hash") == []
    assert client.execute("RANDOMKEY") in keys
    slot = compute_slot(keys[0])
    assert client.execute("CLUSTER", "COUNTKEYSINSLOT", slot) == 1
    assert client.execute("CLUSTER", "GETKEYSINSLOT", slot, 5) == [keys[0]]
    counts = Counter(map(compute_slot, keys))
    expected = sorted(counts.items(), key=lambda entry: (-entry[1], entry[0]))[:150]
    rows = client.execute("CLUSTER", "SLOT-STATS", "ORDERBY", "KEY-COUNT", "LIMIT", 150)
    assert [(slot, fields[1]) for slot, fields in rows] == expected
    patterns = client.execute("MEMORY", "PATTERNS")
    assert sum(fields[1] for fields in patterns[1::2]) == 200
    assert client.execute("FLUSHDB", "ASYNC") == "OK"
    assert client.execute("DBSIZE") == 0


def test_scan_continues_on_any_endpoint(connect):
    keys = add_keys(connect(), 500)
    assert scan_keys([connect(site) for site in "abc"], "COUNT", 20) == keys


def test_keyspace_commands_keep_their_position_in_a_pipeline(client, shard_keys):
    writes = [("SET", key, 1) for key in shard_keys]
    commands = [*writes, ("DBSIZE",), ("FLUSHALL",), writes[2], ("KEYS", "*"), ("DBSIZE",)]
    assert client.execute_pipeline([*commands, ("FLUSHALL",)] * 10) == 10 * [
        *("OK", "OK", "OK", 3, "OK", "OK", [shard_keys[2]], 1, "OK")
    ]


def test_bad_arguments_change_nothing(client):
    add_keys(client, 10)
    assert_error(client, "syntax", "FLUSHALL", "NOW")
    assert_error(client, "invalid cursor", "SCAN", 2**53)
    assert_error(client, "syntax", "SCAN", 0, "COUNT", 0)
    assert_error(client, "out of range slot", "CLUSTER", "COUNTKEYSINSLOT", 16384)
    assert_error(client, "Error compiling", "SCRIPT", "LOAD", "return (")
    assert_error(client, "syntax", "CLIENT", "KILL", "COLOR", "red")
    assert_error(client, "only an endpoint", "KEELKV", "WRITE-SLOTS", "\1\0\0", 0, "FLUSHALL")
    assert client.execute("DBSIZE") == 10


def test_user_needs_permission_only_for_its_own_command(connect, shard_keys):
    admin, client = connect(), connect("b")
    admin.execute("ACL", "SETUSER", "counter", "on", ">secret", "~*", "+dbsize", "+evalsha")
    client.execute("AUTH", "counter", "secret")
    admin.execute("EVAL", "return 5", 1, shard_keys[0])
    assert client.execute("EVALSHA", compute_sha("return 5"), 1, shard_keys[1]) == 5
    assert client.execute("DBSIZE") == 0
    assert_error(client, "NOPERM", "FLUSHALL")
    assert "flushall" in admin.execute("ACL", "LOG", 1)[0]


def test_blocks_and_scripts_never_get_a_part(client, shard_keys):
    key = shard_keys[1]
    for command in (["DBSIZE"], ["FLUSHALL"], ["INFO"], ["CLIENT", "LIST"], ["FUNCTION", "FLUSH"]):
        replies = client.execute_pipeline([["MULTI"], ["SET", key, 1], command, ["EXEC"]])
        assert "covers the whole cluster" in str(replies[2])
        assert "EXECABORT" in str(replies[3])
    script = "redis.call('SET', KEYS[1], 1) return redis.call(unpack(ARGV))"
    other_slot = compute_slot(shard_keys[0])
    for command in (["KEYS", "*"], ["RANDOMKEY"], ["PUBSUB", "NUMPAT"], ["INFO", "keyspace"]):
        assert_error(client, "covers the whole cluster", "EVAL", script, 1, key, *command)
    assert_error(
        client, "another shard", "EVAL", script, 1, key, "CLUSTER", "COUNTKEYSINSLOT", other_slot
    )
    assert client.execute("DBSIZE") == 0
    assert "redis_version" in client.execute("EVAL", script, 1, key, "INFO", "server")


def test_evalsha_works_on_every_shard_after_one_eval(connect, shard_keys):
    script = "return redis.call('INCR', KEYS[1])"
    sha = compute_sha(script)
    calls = [("EVALSHA", sha, 1, key) for key in shard_keys]
    client, other = connect(), connect("b")
    for _ in range(2):
        assert all("NOSCRIPT" in str(reply) for reply in client.execute_pipeline(calls))
        assert other.execute("SCRIPT", "EXISTS", sha) == [0]
        assert client.execute_pipeline([("EVAL", script, 1, shard_keys[2]), *calls]) == [1, 1, 1, 2]
        assert other.execute_pipeline(calls) == [2, 2, 3]
        assert other.execute_pipeline([("SCRIPT", "FLUSH"), ("FLUSHALL",)]) == ["OK", "OK"]


def test_evalsha_in_blocks_and_with_tokens_finds_the_script(client, shard_keys):
    sha = compute_sha("return 3")
    client.execute("EVAL", "return 3", 0)
    block = [("MULTI",), ("EVALSHA", sha, 1, shard_keys[1]), ("EXEC",)]
    assert client.execute_pipeline(block)[2] == [3]
    token = f"{{{shard_keys[2]}}}{id(client)}"
    assert client.execute("IDEMPOTENT", token, "EX", 1, "EVALSHA", sha, 1, shard_keys[2]) == 3


def test_watch_outlasts_commands_that_cover_the_cluster(connect, shard_keys):
    client, other = connect(), connect("b")
    key = shard_keys[1]
    results = itertools.count(1)

    def run_block(has_conflict):
        script = f"return {next(results)}"
        other.execute("EVAL", script, 0)
        client.execute_pipeline([("WATCH", key), ("DBSIZE",), ("SCRIPT", "LOAD", "return 0")])
        if has_conflict:
            other.execute("SET", key, 1)
        block = [("MULTI",), ("EVALSHA", compute_sha(script), 1, key), ("EXEC",)]
        return client.execute_pipeline(block)[2]

    # A needless failover ends a watch too.
    (result,) = wait_until(lambda: run_block(has_conflict=False), "a block executes")
    assert result == next(results) - 1
    assert run_block(has_conflict=True) is None


def test_script_that_a_shard_has_lost_is_copied_again(routed_cluster, client, shard_keys):
    call = ("EVALSHA", client.execute("SCRIPT", "LOAD", "return 4"), 1, shard_keys[1])
    assert client.execute(*call) == 4
    with routed_cluster.connect_to_primary(1) as primary:
        primary.execute("SCRIPT", "FLUSH")
    assert_error(client, "NOSCRIPT", *call)
    assert client.execute(*call) == 4


def test_functions_are_the_same_on_all_shards(connect, shard_keys):
    clients = [connect(site) for site in "abc"]
    client = clients[0]

    def call_everywhere():
        return set(
            map(str, client.execute_pipeline([("FCALL", "price", 1, k) for k in shard_keys]))
        )

    assert client.execute("FUNCTION", "LOAD", LIBRARY.format(1)) == "shop"
    assert_error(client, "already exists", "FUNCTION", "LOAD", LIBRARY.format(2))
    assert call_everywhere() == {"1"}
    payload = client.execute("FUNCTION", "LIST", "WITHCODE")
    assert payload[0][-1] == LIBRARY.format(1)
    for _ in range(10):
        for index, writer in enumerate(clients):
            writer.send_command("FUNCTION", "LOAD", "REPLACE", LIBRARY.format(index))
        assert [writer.read_reply() for writer in clients] == ["shop"] * 3
        assert len(call_everywhere()) == 1
    with Connection(client.address, decode=False) as binary_client:
        dump = binary_client.execute("FUNCTION", "DUMP")
    expected = call_everywhere()
    assert client.execute("FUNCTION", "DELETE", "shop") == "OK"
    assert call_everywhere() == {"ERR Function not found"}
    assert_error(client, "not found", "FUNCTION", "DELETE", "shop")
    for policy in ("APPEND", "FLUSH", "REPLACE"):
        assert client.execute("FUNCTION", "RESTORE", dump, policy) == "OK"
        assert call_everywhere() == expected


def test_info_describes_the_cluster(connect, kind, shard_keys):
    client, other = connect(), connect("c")
    client.execute("CONFIG", "RESETSTAT")
    add_keys(other, 30)
    other.execute("SET", shard_keys[0], 1, "EX", 1000)

    def read_complete_info():
        info = read_info(client, "all")
        has_all_keys = info.get("db0", "").startswith("keys=31,expires=1,")
        return info if has_all_keys and info["reporting_data_nodes"] == "3" else None

    info = wait_until(read_complete_info, "all nodes report all keys")
    # A failover may repeat some, but no two ports count the same execution.
    assert 31 <= int(info["cmdstat_set"].split(",")[0].removeprefix("calls=")) < 62
    assert int(info["connected_clients"]) >= 2
    assert info["redis_mode"] == ("cluster" if kind == "cluster" else "standalone")
    assert (info["role"], info["loading"]) == ("master", "0")
    assert info["cluster_enabled"] == str(int(kind == "cluster"))
    assert client.execute("CONFIG", "GET", "cluster-enabled")[1] == (
        "yes" if kind == "cluster" else "no"
    )
    wait_until(lambda: 31 in client.execute("MEMORY", "STATS"), "MEMORY STATS has all keys")


def test_clients_of_all_nodes_are_listed_unblocked_and_killed(connect):
    clients = [connect(site) for site in "abcabc"]
    ids = [client.execute("CLIENT", "ID") for client in clients]
    assert len(set(ids)) == len(ids) and max(ids) < 2**53
    admin, blocked, victim = clients[:3]
    assert blocked.execute("HELLO", 2)[7] == ids[1]
    wait_until(
        lambda: sorted(int(row["id"]) for row in list_clients(admin, "ID", *ids)) == sorted(ids),
        "all clients are listed",
    )
    blocked.send_command("BLPOP", "queue", 0)
    wait_until(lambda: admin.execute("CLIENT", "UNBLOCK", ids[1]), "the client is unblocked")
    assert blocked.read_reply() is None
    assert admin.execute("CLIENT", "KILL", "ID", ids[0], ids[2]) == 1
    with pytest.raises(ConnectionError):
        victim.execute("PING")
    assert_error(admin, "No such client", "CLIENT", "KILL", "127.0.0.1:1")
    own_address = "{}:{}".format(*admin.socket.getsockname())
    assert admin.execute("CLIENT", "KILL", own_address) == "OK"
    with pytest.raises(ConnectionError):
        admin.read_reply()


def test_pause_holds_the_writes_of_other_nodes(connect):
    admin, writer = connect(), connect("b")
    admin.execute("CLIENT", "PAUSE", 60_000, "WRITE")
    try:
        writer.send_command("SET", "paused", 1)
        wait_until(lambda: read_info(admin)["blocked_clients"] == "1", "the write is paused")
        assert admin.execute("DBSIZE") == 0
    finally:
        admin.execute("CLIENT", "UNPAUSE")
    assert writer.read_reply() == "OK"


def test_diagnostics_cover_all_shards(connect, shard_keys):
    client, other = connect(), connect("b")
    client.execute("CONFIG", "SET", "slowlog-log-slower-than", 0)
    try:
        for command in (["SLOWLOG", "RESET"], ["CONFIG", "RESETSTAT"]):
            client.execute(*command)
        for key in shard_keys:
            other.execute("STRLEN", key)
        entries = client.execute("SLOWLOG", "GET", -1)
    finally:
        client.execute("CONFIG", "SET", "slowlog-log-slower-than", 10_000)
    assert {entry[3][1] for entry in entries if entry[3][0] == "STRLEN"} == set(shard_keys)
    assert entries == sorted(entries, key=lambda entry: entry[0], reverse=True)
    assert client.execute("SLOWLOG", "LEN") >= len(entries)
    assert len(client.execute("SLOWLOG", "GET", 2)) == 2
    _, (_, call_count, _, buckets) = client.execute("LATENCY", "HISTOGRAM", "strlen")
    assert call_count == buckets[-1] >= 3

    def are_all_keys_hot():
        for key in shard_keys:
            other.execute_pipeline([("GET", key)] * 2000)
        return {key for key, _ in client.execute("HOTKEYS", 100)} >= set(shard_keys)

    wait_until(are_all_keys_hot, "HOTKEYS has a key of each shard")


def test_pubsub_queries_cover_all_nodes(connect):
    client = connect()
    for site in "abc":
        replies = connect(site).execute_pipeline([("SUBSCRIBE", "news"), ("PSUBSCRIBE", "n*")])
        assert len(replies) == 2
    wait_until(
        lambda: client.execute("PUBSUB", "NUMSUB", "none", "news") == ["none", 0, "news", 3],
        "only these subscribers are counted",
    )
    assert client.execute("PUBSUB", "CHANNELS") == ["news"]
    assert client.execute("PUBSUB", "NUMPAT") == 1


def test_time_is_that_of_deadlines(client, shard_keys):
    seconds, _ = client.execute("TIME")
    client.execute("SET", shard_keys[1], 1, "EXAT", int(seconds) + 1000)
    assert 900 < client.execute("TTL", shard_keys[1]) <= 1000
