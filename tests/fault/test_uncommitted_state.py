"""No reply depends on a write that the log has not committed.

The log nodes of two sites are paused while the primary holds a long lease, so the primary executes
writes that cannot commit. Each probe must then stay unanswered, fail, or give the answer that it
gave before those writes.
"""

import time

import pytest

from harness import KEELKV_INSTRUMENTED, Connection, ReplyError, compute_slot, encode_command
from harness.cluster_client import NOT_EXECUTED_CODES
from harness.waiting import wait_until

pytestmark = pytest.mark.prefers_memory

SETTINGS = {"log.lease_duration": "5s", "server.write_timeout": "3s"}
EXECUTION_WAIT_S = 0.2
OBSERVATION_S = 1
EXPIRY_S = 2

SETUP = [
    "CONFIG SET notify-keyspace-events KEA",
    "SET {k}changed old",
    "SET {k}deleted old",
    "SET {k}persistent old",
    "SET {k}retyped old",
    "HSET {k}hash field old other old",
    "ZADD {k}board 1 first 2 second 3 third",
    "SADD {k}set old",
    "RPUSH {k}list old",
    "XADD {k}stream 1-1 field old",
]
KEY_WRITES = [
    "SET {k}changed a-new-value-that-is-much-longer-than-the-old-one",
    "SET {k}created new",
    "SET {k}created-too new",
    "DEL {k}deleted",
    "EXPIRE {k}persistent 1000",
    "DEL {k}retyped; RPUSH {k}retyped new",
    "HSET {k}hash field new added new",
    "HDEL {k}hash other",
    "ZADD {k}board 9 first 0 fourth",
    "ZREM {k}board second",
    "SADD {k}set new",
    "RPUSH {k}list new",
    "XADD {k}stream 2-1 field new",
    "RPUSH {k}queue new",
    "MULTI; SET {k}published new; PUBLISH channel new; SPUBLISH {k}channel new; EXEC",
    "EVAL redis.call('SET',KEYS[1],1);redis.call('PUBLISH','channel','new') 1 {k}scripted",
]
READ_PROBES = [
    "GET {k}changed",
    "STRLEN {k}changed",
    "GET {k}created",
    "GET {k}deleted",
    "EXISTS {k}deleted",
    "MGET {k}changed {k}deleted {k}created",
    "TTL {k}persistent",
    "TYPE {k}retyped",
    "GET {k}retyped",
    "DUMP {k}changed",
    "MEMORY USAGE {k}created",
    "OBJECT ENCODING {k}created",
    "HGET {k}hash field",
    "HGET {k}hash other",
    "HGETALL {k}hash",
    "HLEN {k}hash",
    "HSCAN {k}hash 0",
    "ZSCORE {k}board first",
    "ZREVRANK {k}board third",
    "ZRANGE {k}board 0 -1 WITHSCORES",
    "ZCOUNT {k}board 1 3",
    "ZCARD {k}board",
    "SMEMBERS {k}set",
    "LRANGE {k}list 0 -1",
    "XLEN {k}stream",
    "SCAN 0 COUNT 100000",
    "KEYS *",
    "DBSIZE",
    "INFO keyspace",
    f"CLUSTER COUNTKEYSINSLOT {compute_slot('k')}",
    f"CLUSTER GETKEYSINSLOT {compute_slot('k')} 100",
    "MULTI; GET {k}changed; EXEC",
    "EVAL return(redis.call('GET',KEYS[1])) 1 {k}changed",
    "EVAL_RO return(redis.error_reply(redis.call('GET',KEYS[1])or'nil')) 1 {k}changed",
]
# With the committed state each of these would write or block, so it can have no answer.
# With the uncommitted state it would do nothing, fail or wake up.
WRITE_PROBES = [
    "SETNX {k}created other",
    "SET {k}deleted other XX",
    "DEL {k}deleted",
    "APPEND {k}retyped other",
    "INCR {k}created",
    "SADD {k}set new",
    "HDEL {k}hash other",
]
WAITING_COMMANDS = ["BLPOP {k}queue 0", "XREAD BLOCK 0 STREAMS {k}stream 1-1"]
SUBSCRIPTIONS = ["SUBSCRIBE channel", "SSUBSCRIBE {k}channel", "PSUBSCRIBE __key*"]


def send_commands(connection, text):
    commands = [command.split() for command in text.split("; ")]
    connection.socket.sendall(b"".join(encode_command(*command) for command in commands))
    return len(commands)


def execute_commands(connection, text):
    """Returns the last reply in a form that can be compared."""
    return [repr(connection.read_reply()) for _ in range(send_commands(connection, text))][-1]


def read_available_replies(connection):
    """Returns the replies that have arrived, except those that say nothing about the data."""
    connection.set_timeout(0.001)
    replies = []
    try:
        while True:
            replies.append(connection.read_reply())
    except TimeoutError:
        pass
    neutral_codes = NOT_EXECUTED_CODES | {"UNCERTAIN", "EXECABORT"}
    return [
        reply
        for reply in replies
        if not (isinstance(reply, ReplyError) and reply.code in neutral_codes)
    ]


class Probe:
    """Represents a connection, and the replies on it that the committed state allows."""

    def __init__(self, address, text):
        self.text = text
        self.connection = Connection(address)
        self._allowed_replies = {"'OK'", "'QUEUED'"} if text.startswith("MULTI") else set()

    def send_commands(self):
        return send_commands(self.connection, self.text)

    def record_committed_reply(self):
        self._allowed_replies.add(execute_commands(self.connection, self.text))

    def find_leaks(self):
        replies = read_available_replies(self.connection)
        return [(self.text, reply) for reply in replies if repr(reply) not in self._allowed_replies]


def observe_uncommitted_writes(cluster, writes, write_probe_texts):
    """Returns each (command, reply) that reveals one of `writes`."""
    address = cluster.wait_for_primary()["address"]
    with Connection(address) as connection:
        for text in SETUP:
            connection.execute(*text.split())
    read_probes = [Probe(address, text) for text in READ_PROBES]
    subscribers = [Probe(address, text) for text in SUBSCRIPTIONS]
    for probe in [*read_probes, *subscribers]:
        probe.record_committed_reply()
    blocked_probes = [Probe(address, text) for text in WAITING_COMMANDS]
    writers = [Probe(address, text) for text in writes]
    write_probes = [Probe(address, text) for text in write_probe_texts]
    watcher = Probe(address, "MULTI; SET {k}watched new; EXEC")
    watcher.connection.execute("WATCH", "{k}changed")

    cluster.pause_nodes("log-b1", "log-c1")
    for probes in (blocked_probes, writers, read_probes, [*write_probes, watcher]):
        for probe in probes:
            probe.send_commands()
        time.sleep(EXECUTION_WAIT_S)
    time.sleep(OBSERVATION_S)
    all_probes = [*read_probes, *subscribers, *blocked_probes, *writers, *write_probes, watcher]
    leaks = [leak for probe in all_probes for leak in probe.find_leaks()]
    for probe in all_probes:
        probe.connection.close()
    return leaks


def test_writes_to_keys_do_not_leak(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    assert observe_uncommitted_writes(cluster, KEY_WRITES, WRITE_PROBES) == []


def test_flushall_does_not_leak(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    assert observe_uncommitted_writes(cluster, ["FLUSHALL"], ["DEL {k}deleted", "FLUSHALL"]) == []


@pytest.mark.parametrize(
    "setup, write", [([], "SET key new"), (["SET key old"], "DEL key")], ids=["created", "deleted"]
)
def test_random_key_does_not_leak(start_cluster, setup, write):
    cluster = start_cluster(settings=SETTINGS)
    address = cluster.wait_for_primary()["address"]
    writer, reader = Probe(address, write), Probe(address, "RANDOMKEY")
    for text in setup:
        writer.connection.execute(*text.split())
    reader.record_committed_reply()
    cluster.pause_nodes("log-b1", "log-c1")
    for probe in (writer, reader):
        probe.send_commands()
        time.sleep(EXECUTION_WAIT_S)
    assert writer.find_leaks() + reader.find_leaks() == []


def try_block_expiry(cluster):
    """Returns probes for data whose expiry cannot commit, or none if the log paused too late."""
    address = cluster.wait_for_primary()["address"]
    texts = ["GET key", "EXISTS key", "TYPE key", "HGET hash field", "HLEN hash", "KEYS *"]
    probes = [Probe(address, text) for text in texts]
    expiry_time = time.time() + EXPIRY_S
    with Connection(address) as connection:
        connection.execute("SET", "key", "old", "PXAT", int(expiry_time * 1000))
        connection.execute("HSET", "hash", "field", "old", "other", "old")
        connection.execute("HPEXPIREAT", "hash", int(expiry_time * 1000), "FIELDS", 1, "field")
    for probe in probes:
        probe.record_committed_reply()
    cluster.pause_nodes("log-b1", "log-c1")
    if time.time() > expiry_time - EXECUTION_WAIT_S:
        cluster.resume_nodes("log-b1", "log-c1")
        return []
    time.sleep(max(0, expiry_time + EXECUTION_WAIT_S - time.time()))
    return probes


def test_expiry_does_not_leak(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    probes = wait_until(lambda: try_block_expiry(cluster), "the log pauses before the deadline")
    for probe in probes:
        probe.send_commands()
    time.sleep(OBSERVATION_S)
    assert [leak for probe in probes for leak in probe.find_leaks()] == []


@pytest.mark.parametrize("bug", ["bug_skip_dirty_check", "bug_commit_on_one_site"])
def test_probes_catch_deliberate_bug(start_cluster, bug):
    cluster = start_cluster(
        settings=SETTINGS, executable=KEELKV_INSTRUMENTED, environment={"KEELKV_ENABLE": bug}
    )
    assert observe_uncommitted_writes(cluster, KEY_WRITES, WRITE_PROBES) != []
