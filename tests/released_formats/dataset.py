"""Defines the data in the released files."""

import hashlib

from harness import LocalCluster

# The cluster map stores the nodes' addresses. This range is below those of other tests.
BASE_PORT = 19000
SHARD_COUNT = 2
# The first is in the snapshots, the second in segments and the third only in the journals.
STAGES = ("snapshot", "segment", "journal")
# Above the sizes up to which collections are packed.
LARGE_SIZE = 600
# In 2100.
DEADLINE_MS = 4_102_444_800_000
# The maximum. After it, a test can show only that the tokens' records load.
TOKEN_LIFETIME_S = 30 * 24 * 3600
SCRIPT = "return redis.call('GET', KEYS[1])"
LIBRARY = "#!lua name=game\nredis.register_function('answer', function() return 42 end)"
USER = ("player", "secret")

Command = tuple[object, ...]
# A write, a read, and the read's reply.
Case = tuple[list[Command], Command, object]


def make_collection_cases(prefix: str, size: int) -> list[Case]:
    names = [f"m{index:04}" for index in range(size)]
    pairs = [item for index, name in enumerate(names) for item in (str(index), name)]
    hash_key, set_key, zset_key, list_key = (f"{prefix}:{kind}:{size}" for kind in "hszl")
    return [
        (
            [("HSET", hash_key, *pairs), ("HDEL", hash_key, 0)],
            ("HMGET", hash_key, *range(size)),
            [None, *names[1:]],
        ),
        (
            [("SADD", set_key, *names), ("SREM", set_key, names[0])],
            ("SMISMEMBER", set_key, *names),
            [0] + [1] * (size - 1),
        ),
        (
            [
                ("ZADD", zset_key, *pairs, -0.5, "first"),
                ("ZREM", zset_key, names[0]),
                ("ZREMRANGEBYRANK", zset_key, -1, -1),
            ],
            ("ZRANGE", zset_key, 0, -1),
            ["first", *names[1:-1]],
        ),
        (
            [("RPUSH", list_key, *names), ("LPOP", list_key), ("LSET", list_key, 0, "first")],
            ("LRANGE", list_key, 0, -1),
            ["first", *names[2:]],
        ),
    ]


def make_cases(stage: str) -> list[Case]:
    string, session, fields, stream, counter = (f"{stage}:{name}" for name in "abcde")
    old, new, copy = (f"{{{stage}}}:{name}" for name in ("old", "new", "copy"))
    return [
        *make_collection_cases(stage, 4),
        *make_collection_cases(stage, LARGE_SIZE),
        ([("SET", string, "value"), ("SETRANGE", string, 4, "ed")], ("GET", string), "valued"),
        (
            [("SET", session, 1), ("PEXPIREAT", session, DEADLINE_MS)],
            ("PEXPIRETIME", session),
            DEADLINE_MS,
        ),
        (
            [("HSET", fields, "f", 1), ("HPEXPIREAT", fields, DEADLINE_MS, "FIELDS", 1, "f")],
            ("HPEXPIRETIME", fields, "FIELDS", 1, "f"),
            [DEADLINE_MS],
        ),
        ([("XADD", stream, "1-1", "f", "v")], ("XRANGE", stream, "-", "+"), [["1-1", ["f", "v"]]]),
        (
            [
                ("XGROUP", "CREATE", stream, "workers", 0),
                ("XREADGROUP", "GROUP", "workers", "ann", "STREAMS", stream, ">"),
            ],
            ("XPENDING", stream, "workers"),
            [1, "1-1", "1-1", [["ann", "1"]]],
        ),
        ([("PFADD", counter, "x", "y")], ("PFCOUNT", counter), 2),
        (
            [("SET", old, 1), ("RENAME", old, new), ("COPY", new, copy), ("DEL", new)],
            ("MGET", old, new, copy),
            [None, None, "1"],
        ),
    ]


def increment_with_token(cluster: LocalCluster, stage: str) -> object:
    with cluster.create_client() as client:
        token, key = f"{{{stage}}}:token", f"{{{stage}}}:count"
        return client.execute("IDEMPOTENT", token, "EX", TOKEN_LIFETIME_S, "INCR", key)


def write_stage(cluster: LocalCluster, stage: str) -> None:
    with cluster.create_client() as client:
        for writes, read, _ in make_cases(stage):
            for write in writes:
                client.execute(*write, key=str(read[1]))
    increment_with_token(cluster, stage)


def write_code_and_user(cluster: LocalCluster) -> None:
    with cluster.connect_to_primary() as connection:
        connection.execute("SCRIPT", "LOAD", SCRIPT)
        connection.execute("FUNCTION", "LOAD", LIBRARY)
        connection.execute("ACL", "SETUSER", USER[0], "on", f">{USER[1]}", "+ping")


def check_keys_and_code(cluster: LocalCluster) -> None:
    sha = hashlib.sha1(SCRIPT.encode()).hexdigest()
    with cluster.create_client() as client:
        for stage in STAGES:
            for _, read, expected in make_cases(stage):
                assert client.execute(*read) == expected, read[:2]
            key = f"{{{stage}}}:count"
            assert client.execute("EVALSHA", sha, 1, key, key=key) == "1"
            assert client.execute("FCALL", "answer", 1, key, key=key) == 42


def check_tokens(cluster: LocalCluster) -> None:
    assert [increment_with_token(cluster, stage) for stage in STAGES] == [1] * len(STAGES)


def check_user(cluster: LocalCluster) -> None:
    with cluster.connect_to_primary() as connection:
        assert connection.execute("AUTH", *USER) == "OK"
