"""A request that is too slow for a worker behaves like any other."""

import pytest

from harness import ReplyError, wait_until

DELAY = "for i = 1, 1e6 do end "


def test_slow_block_can_use_its_session(connect, client, tag):
    block = [
        ("MULTI",),
        ("CLIENT", "GETNAME"),
        ("CLIENT", "SETNAME", "renamed"),
        ("EVAL", DELAY + "return redis.call('INCR', KEYS[1])", 1, f"{tag}key"),
        ("HELLO", 3),
        ("HGETALL", f"{tag}none"),
        ("SUBSCRIBE", "news"),
        ("EXEC",),
    ]
    name, _, count, _, fields, subscription = client.execute_pipeline(block)[-1]
    assert (name, count, fields, subscription) == (None, 1, {}, ["subscribe", "news", 1])
    assert connect().execute("PUBLISH", "news", "x") == 1


def test_slow_script_publishes_each_event_once(connect, client, tag):
    subscriber = connect()
    subscriber.execute("SUBSCRIBE", "__keyevent@0__:set")
    client.execute("CONFIG", "SET", "notify-keyspace-events", "E$")
    script = """for i = 1, 5000 do redis.call('SET', KEYS[1] .. i, 1) end
                redis.call('PUBLISH', '__keyevent@0__:set', 'last')
                return redis.call('CLUSTER', 'COUNTKEYSINSLOT', ARGV[1])"""
    assert client.execute("EVAL", script, 1, tag, client.execute("CLUSTER", "KEYSLOT", tag)) == 5000
    client.execute("CONFIG", "SET", "notify-keyspace-events", "")
    expected = [*(f"{tag}{index}" for index in range(1, 5001)), "last"]
    assert [subscriber.read_reply()[2] for _ in expected] == expected


def test_slow_script_can_call_its_session_in_a_loop(connect, client):
    subscriber = connect()
    subscriber.execute("SUBSCRIBE", "news")
    script = """local count = 0
                for i = 1, 5000 do count = count + redis.call('PUBLISH', 'news', i) end
                return count"""
    assert client.execute("EVAL", script, 0) == 5000
    assert [int(subscriber.read_reply()[2]) for _ in range(5000)] == list(range(1, 5001))


def test_stopped_script_leaves_its_token_unused(client, tag):
    script = "while not redis.call('GET', KEYS[1]) do end return 1"
    command = ("IDEMPOTENT", f"{tag}stopped", "EVAL", script, 1, tag)
    with pytest.raises(ReplyError, match="Script stopped"):
        client.execute(*command)
    client.execute("SET", tag, 1)
    assert client.execute(*command) == 1


def test_slow_script_is_subject_to_permissions_and_slots(shared_cluster, connect, client, tag):
    client.execute("ACL", "SETUSER", "limited", "on", ">secret", f"~{tag}own", "+@all")
    limited = connect()
    limited.execute("AUTH", "limited", "secret")
    script = DELAY + "redis.call('INCR', KEYS[1]) return redis.call('GET', ARGV[1])"
    with pytest.raises(ReplyError, match="ACL failure in script"):
        limited.execute("EVAL", script, 1, f"{tag}own", f"{tag}other")
    with pytest.raises(ReplyError, match="non local key"):
        client.execute("EVAL", script, 1, f"{tag}own", shared_cluster.find_key_in_shard(1))
    assert client.execute("GET", f"{tag}own") == "1"


@pytest.mark.parametrize(
    "command", ["PUBLISH", "SPUBLISH", "SUBSCRIBE", "SSUBSCRIBE", "PSUBSCRIBE"]
)
def test_channel_permissions_apply_to_every_command(client, command):
    client.execute("ACL", "SETUSER", "listener", "reset", "&chat", "+@all")
    assert client.execute("ACL", "DRYRUN", "listener", command, "chat", "chat") == "OK"
    assert "channel" in client.execute("ACL", "DRYRUN", "listener", command, "other", "chat")


def test_slow_request_of_a_client_that_has_stopped_sending_completes(connect, client, tag):
    sender = connect()
    sender.send_command("CLIENT", "REPLY", "OFF")
    sender.send_command("EVAL", DELAY + "return redis.call('INCR', KEYS[1])", 1, tag)
    sender.send_command("INCRBY", tag, 10)
    sender.close()
    wait_until(lambda: client.execute("GET", tag) == "11", "both commands have executed")


def test_command_that_cannot_leave_the_worker_has_an_argument_limit(client):
    with pytest.raises(ReplyError, match="'subscribe' has 250001 arguments, the limit is 250000"):
        client.execute("SUBSCRIBE", *range(250_000))
    assert client.execute("PING") == "PONG"
