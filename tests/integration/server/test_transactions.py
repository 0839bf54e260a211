"""Tests MULTI, WATCH and idempotency tokens."""

import pytest

from harness import ReplyError, wait_until


def run_transaction(connection, *commands):
    return connection.execute_pipeline([("MULTI",), *commands, ("EXEC",)])[-1]


def test_exec_continues_after_a_runtime_error(client, tag):
    replies = run_transaction(client, ("SET", tag, "a"), ("INCR", tag), ("PING",), ("GET", tag))
    assert [replies[0], replies[1].code, *replies[2:]] == ["OK", "ERR", "PONG", "a"]


def test_rejected_command_discards_the_transaction(client, tag):
    assert run_transaction(client, ("SET", tag, 1), ("GET",)).code == "EXECABORT"
    assert client.execute("GET", tag) is None


def test_write_by_another_client_invalidates_a_watch(connect, client, tag):
    client.execute("WATCH", tag)
    connect().execute("SET", tag, "other")
    assert run_transaction(client, ("SET", tag, "own")) is None
    assert run_transaction(client, ("SET", tag, "own")) == ["OK"]


def test_expiry_invalidates_a_watch(connect, client, tag):
    replies = client.execute_pipeline([("SET", tag, 1, "PX", 200), ("WATCH", tag), ("EXISTS", tag)])
    observer = connect()
    wait_until(lambda: observer.execute("EXISTS", tag) == 0, "the key expires")
    expired_after_watch = replies[-1] == 1
    assert run_transaction(client, ("PING",)) is None or not expired_after_watch


def test_watch_protects_increments_against_writes_in_flight(connect, client, tag):
    writer = connect()
    client.execute("SET", tag, 0)
    committed_count = 0
    for _ in range(100):
        writer.send_command("INCR", tag)
        _, value = client.execute_pipeline([("WATCH", tag), ("GET", tag)])
        committed_count += run_transaction(client, ("SET", tag, int(value) + 1)) is not None
        writer.read_reply()
    assert int(client.execute("GET", tag)) == 100 + committed_count


def test_token_returns_the_first_reply(client, tag):
    for _ in range(3):
        assert client.execute("IDEMPOTENT", f"{tag}first", "INCRBY", tag, 5) == 5
    assert client.execute("IDEMPOTENT", f"{tag}second", "INCRBY", tag, 5) == 10
    assert client.execute("DBSIZE") == 1


def test_token_refuses_another_request_or_slot(client, tag):
    client.execute("IDEMPOTENT", f"{tag}reused", "INCRBY", tag, 5)
    with pytest.raises(ReplyError, match="different request"):
        client.execute("IDEMPOTENT", f"{tag}reused", "INCRBY", tag, 6)
    with pytest.raises(ReplyError, match="CROSSSLOT"):
        client.execute("IDEMPOTENT", f"{tag}reused", "INCR", "{elsewhere}")
    assert client.execute("GET", tag) == "5"


def test_error_without_effect_leaves_the_token_unused(client, tag):
    with pytest.raises(ReplyError, match="NOSCRIPT"):
        client.execute("IDEMPOTENT", f"{tag}script", "EVALSHA", "0" * 40, 1, tag)
    script = "return redis.call('INCR', KEYS[1])"
    for _ in range(2):
        assert client.execute("IDEMPOTENT", f"{tag}script", "EVAL", script, 1, tag) == 1


def test_storing_a_script_does_not_use_the_token_of_its_error(client, tag):
    script = f"return redis.call('RENAME', KEYS[1], KEYS[1] .. 'new') -- {tag}"
    command = ("IDEMPOTENT", f"{tag}unused", "EVAL", script, 1, tag)
    with pytest.raises(ReplyError, match="no such key"):
        client.execute(*command)
    client.execute("SET", tag, "value")
    assert client.execute(*command) == "OK"


def test_error_after_a_write_uses_the_token(client, tag):
    script = "redis.call('INCR', KEYS[1]) return redis.error_reply('ERR late')"
    for _ in range(2):
        with pytest.raises(ReplyError, match="late"):
            client.execute("IDEMPOTENT", f"{tag}late", "EVAL", script, 1, tag)
    assert client.execute("GET", tag) == "1"


def test_token_expires(client, tag):
    command = ("IDEMPOTENT", f"{tag}short", "EX", 1, "INCR", tag)
    wait_until(lambda: client.execute(*command) == 2, "the token expires")


def test_token_covers_a_transaction(client, tag):
    commands = [("IDEMPOTENT", f"{tag}block"), ("INCR", tag), ("INCR", tag)]
    assert run_transaction(client, *commands) == ["OK", 1, 2]
    assert run_transaction(client, *commands) == ["DUPLICATE", 1, 2]
    assert run_transaction(client, *reversed(commands)).code == "EXECABORT"
    assert client.execute("GET", tag) == "2"


def test_token_survives_a_crash_of_the_primary(cluster):
    command = ("IDEMPOTENT", "{counter}token", "INCR", "counter")
    with cluster.create_client() as client:
        assert client.execute(*command) == 1
        cluster.kill_nodes(cluster.wait_for_primary()["node"])
        assert client.execute(*command) == 1


def test_change_of_primary_invalidates_a_watch(cluster):
    first_primary = cluster.wait_for_primary()
    with cluster.connect_to_primary() as client:
        client.execute("WATCH", "key")
        cluster.run_cluster("failover", "--shard", 0)
        cluster.wait_for_primary(other_than=first_primary["node"])
        cluster.run_cluster("failover", "--shard", 0, "--to", first_primary["node"])
        assert run_transaction(client, ("SET", "key", 1)) is None


def test_token_treats_eval_and_evalsha_of_one_script_as_one_request(client, tag):
    script = "return redis.call('INCR', KEYS[1])"
    token, key = f"{tag}token", f"{tag}counter"
    assert client.execute("IDEMPOTENT", token, "EVAL", script, 1, key) == 1
    sha = client.execute("SCRIPT", "LOAD", script)
    assert client.execute("IDEMPOTENT", token, "EVALSHA", sha, 1, key) == 1
    assert client.execute("GET", key) == "1"
