"""Tests the lines that data nodes log for administrative commands."""

import hashlib
import re

import pytest

from harness import Connection, ReplyError, wait_until
from harness.backup import run_backup_once, run_tool
from harness.client_sites import find_gateway
from harness.metrics import get_metrics_address, read_metrics
from harness.processes import run_keelkv

SECRET = "secret-7Qx"
LIBRARY = f"#!lua name=library\nredis.register_function('f', function() return '{SECRET}' end)"
MAX_BURST_COUNT = 200


def read_node_logs(cluster):
    return "".join(path.read_text() for path in sorted(cluster.directory.rglob("*.log")))


def list_audit_lines(cluster):
    """Returns the lines of all nodes without their prefix, in the order of their times."""
    lines = re.findall(r"(?m)^(\S+Z) audit (.*)$", read_node_logs(cluster))
    return [line for _, line in sorted(lines)]


def list_client_lines(cluster, connection, user="default"):
    """Returns the lines with the address of `connection`, from their result on."""
    prefix = 'user="{}" address="{}:{}" '.format(user, *connection.socket.getsockname())
    return [line[len(prefix) :] for line in list_audit_lines(cluster) if line.startswith(prefix)]


def execute_singly(connection, *commands):
    return [connection.execute_pipeline([command])[0] for command in commands]


@pytest.fixture
def key(routed_cluster):
    return routed_cluster.find_key_in_shard(0)


@pytest.fixture(params=["direct", "site", "cluster", "standalone", "router"])
def entry(request):
    return request.param


@pytest.fixture
def connection(routed_cluster, entry):
    if entry == "direct":
        address = routed_cluster.wait_for_primary()["address"]
    elif entry == "site":
        address = find_gateway(routed_cluster, "b")
    else:
        address = routed_cluster.get_entry_addresses(entry)[1]
    with Connection(address) as connection:
        yield connection


def test_each_change_is_logged_once(routed_cluster, connection, entry, key):
    password_hash = hashlib.sha256(SECRET.encode()).hexdigest()
    shard_result = "forwarded" if entry == "site" else "ok"
    replies = execute_singly(
        connection,
        ("KEELKV", "STATUS"),
        ("ACL", "LOG"),
        ("CONFIG", "GET", "timeout"),
        ("SET", key, SECRET),
        ("ACL", "SETUSER", "game", "on", f">{SECRET}", f"#{password_hash}", "~game:*", "+get"),
        ("ACL", "DELUSER", "game"),
        ("CONFIG", "SET", "slowlog-max-len", 100),
        ("FLUSHALL", "SYNC"),
        ("FUNCTION", "LOAD", "REPLACE", LIBRARY),
        ("SCRIPT", "LOAD", f"return '{SECRET}'"),
        ("SCRIPT", "FLUSH"),
        ("CLIENT", "KILL", "ADDR", "127.0.0.1:1"),
        ("KEELKV", "REMOVE-NODE", "missing"),
    )
    assert [isinstance(reply, ReplyError) for reply in replies] == [False] * 12 + [True]
    assert list_client_lines(routed_cluster, connection) == [
        'result=ok command=acl|setuser arguments=["game", "on", <hidden>, <hidden>, '
        '"~game:*", "+get"]',
        'result=ok command=acl|deluser arguments=["game"]',
        'result=ok command=config|set arguments=["slowlog-max-len", "100"]',
        f'result={shard_result} command=flushall arguments=["SYNC"]',
        f"result={shard_result} command=function|load "
        'arguments=["REPLACE", "name=library", <hidden>]',
        f"result={shard_result} command=script|load arguments=[<hidden>]",
        f"result={shard_result} command=script|flush arguments=[]",
        'result=ok command=client|kill arguments=["ADDR", "127.0.0.1:1"]',
        'result=ERR command=keelkv|remove-node arguments=["missing"]',
    ]
    assert not re.search(f"{SECRET}|{password_hash}", read_node_logs(routed_cluster))


def test_refused_attempts_are_logged(routed_cluster, connection):
    rules = ("on", f">{SECRET}", "allkeys", "+@all", "-@dangerous")
    connection.execute("ACL", "SETUSER", "limited", *rules)
    connection.execute("AUTH", "limited", SECRET)
    execute_singly(
        connection,
        ("FLUSHALL",),
        ("KEELKV", "STATUS"),
        ("CONFIG", "SET", "timeout", 1),
        ("MULTI",),
        ("FLUSHDB",),
        ("EXEC",),
    )
    assert list_client_lines(routed_cluster, connection, "limited") == [
        "result=NOPERM command=flushall arguments=[]",
        'result=NOPERM command=config|set arguments=["timeout", "1"]',
        "result=NOPERM command=flushdb arguments=[]",
    ]


def test_command_in_script_is_logged_with_its_user(routed_cluster, connection, entry, key):
    user = f"scripted-{entry}"
    connection.execute("ACL", "SETUSER", user, "on", "nopass", "allkeys", "+@all", "-flushdb")
    connection.execute("AUTH", user, "any")
    connection.execute("EVAL", "redis.pcall('flushdb') return 1", 1, key)
    lines = [line for line in list_audit_lines(routed_cluster) if line.startswith(f'user="{user}"')]
    assert [line.split(" ", 2)[2] for line in lines] == [
        "result=NOPERM command=flushdb arguments=[] context=script"
    ]


def test_muted_command_is_logged_with_its_result(cluster):
    with Connection(cluster.wait_for_primary()["address"]) as connection:
        connection.execute("ACL", "SETUSER", "muted", "on", "nopass", "allkeys", "+@all")
        connection.execute("AUTH", "muted", "any")
        connection.send_command("CLIENT", "REPLY", "OFF")
        connection.send_command("FLUSHALL")
        connection.execute("CLIENT", "REPLY", "ON")
    [line] = [line for line in list_audit_lines(cluster) if line.startswith('user="muted"')]
    assert "result=ok command=flushall" in line


def test_failed_script_across_shards_is_logged_with_its_error(start_cluster):
    cluster = start_cluster(shard_count=2)
    with cluster.connect_to_endpoint("standalone") as connection:
        with pytest.raises(ReplyError):
            connection.execute("EVAL", "return redis.call('flushall')", 2, "a", "b")
    [line] = [line for line in list_audit_lines(cluster) if "command=flushall" in line]
    assert "result=ERR" in line


def test_nested_commands_are_logged_once_at_any_log_level(start_cluster):
    cluster = start_cluster(settings={"cluster.log_level": "error"})
    addresses = [cluster.wait_for_primary()["address"], find_gateway(cluster, "b")]
    for index, address in enumerate(addresses):
        with Connection(address) as connection:
            for command in [
                *(("MULTI",), ("FLUSHDB",), ("DISCARD",)),
                *(("MULTI",), ("SET", "key", 1), ("FLUSHALL",), ("EXEC",)),
                # The loop makes the worker undo the script, and repeat it on another thread.
                ("EVAL", "redis.call('flushall') for i = 1, 5000000 do end", 1, "key"),
                ("IDEMPOTENT", f"token{index}", "FLUSHDB"),
            ]:
                connection.execute(*command)
            assert list_client_lines(cluster, connection) == [
                f"result={('ok', 'forwarded')[index]} command=flushall arguments=[] context=multi",
                "result=ok command=flushall arguments=[] context=script",
                "result=ok command=flushdb arguments=[] context=idempotent",
            ]


def test_arguments_are_escaped_bounded_and_without_secrets(routed_cluster):
    with routed_cluster.connect_to_endpoint() as connection:
        execute_singly(
            connection,
            ("FUNCTION", "DELETE", b'a"\n\x1b\xff' + b"b" * 10_000),
            ("ACL", "DELUSER", *(f"user{index}" for index in range(10_000))),
            ("ACL", "SETUSER", "game", SECRET, f"+{SECRET}", f"~* >{SECRET}", f"<{SECRET}"),
            ("ACL", "SETUSER", f">{SECRET}", "invalid"),
            ("CONFIG", "SET", "requirepass", SECRET, SECRET),
            ("FUNCTION", "RESTORE", SECRET, "FLUSH"),
            ("KEELKV", "ADD-NODE", "data-a2", SECRET),
        )
        lines = [
            line.partition("arguments=")[2]
            for line in list_client_lines(routed_cluster, connection)
        ]
    assert lines[0] == r'["a\"\n\x1b\xff' + "b" * 123 + '"...]'
    assert re.fullmatch(r'\["user0", .{2000,2048}, <9\d{3} more>\]', lines[1])
    assert lines[2:] == [
        '["game", <hidden>, <hidden>, <hidden>, <hidden>]',
        "[<hidden>, <hidden>]",
        '["requirepass", <hidden>, <hidden>]',
        '[<hidden>, "FLUSH"]',
        '["data-a2", <hidden>]',
    ]
    assert SECRET not in read_node_logs(routed_cluster)


def test_unauthenticated_attempts_have_a_rate_limit_of_their_own(cluster):
    attempt_count = 5000
    address = cluster.get_endpoints()[0]
    metrics_address = get_metrics_address(cluster, "data-a1")
    with Connection(address) as administrator:
        administrator.execute("ACL", "SETUSER", "default", f">{SECRET}")
        with Connection(address) as client:
            client.execute_pipeline([("FLUSHALL",)] * attempt_count)
            lines = list_client_lines(cluster, client, user="")
        omitted_count = read_metrics(metrics_address)["keelkv_audit_omitted_lines_total"]
        assert lines[0] == "result=NOAUTH command=flushall arguments=[]"
        assert MAX_BURST_COUNT <= len(lines) == attempt_count - omitted_count < attempt_count / 2
        administrator.execute_pipeline([("SLOWLOG", "RESET")] * 2 * MAX_BURST_COUNT)
        assert len(list_client_lines(cluster, administrator)) == 1 + 2 * MAX_BURST_COUNT


def test_command_of_a_client_that_leaves_is_logged(routed_cluster):
    with routed_cluster.connect_to_primary() as connection:
        connection.send_command("ACL", "SETUSER", "abandoned")
    wait_until(
        lambda: any('["abandoned"]' in line for line in list_audit_lines(routed_cluster)),
        "the command is logged",
    )


def test_restore_and_peer_port_are_logged_and_status_is_not(cluster, tmp_path):
    archive = ["--archive", tmp_path / "archive"]
    run_backup_once(cluster, archive)
    line_count = len(list_audit_lines(cluster))
    configuration = ["--config", cluster.directory / "keelkv.toml"]
    cluster.run_cluster("status")
    run_keelkv("cluster", "status", *configuration)
    assert len(list_audit_lines(cluster)) == line_count

    run_tool("restore", *archive, "--address", cluster.address, "--replace")
    lines = list_audit_lines(cluster)[line_count:]
    assert any(
        'command=migration|begin arguments=[<hidden>, <hidden>, "RESTORE"]' in line
        for line in lines
    )
    assert len(lines) < 50

    run_keelkv("cluster", "init", "--shards", 1, *configuration, check=False)
    assert re.fullmatch(
        r'user="" address="127\.0\.0\.1:\d+" result=\w+ '
        r'command=keelkv\|init arguments=\["1"\] context=peer-port',
        list_audit_lines(cluster)[-1],
    )
