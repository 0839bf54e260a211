"""A request gives the same reply, data and events whether its keys share a slot or span shards."""

import itertools
import random
import re
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from harness import Connection, ReplyError, compute_slot, encode_command
from harness.resp import ReplyParser

SHARD_COUNT = 3
# Each name has a hash tag of its own. The first two of each shard are in different slots.
KEYS = [f"{{@{index}}}key" for index in range(2 * SHARD_COUNT)]
DEADLINE = 4_102_444_800_000
UNORDERED_COMMANDS = {"SUNION", "SINTER", "SDIFF"}
MEMBERS = ["", "0", "1", "2", "a", "b", "c"]


class ExactParser(ReplyParser):
    """Pairs each value with its type marker, which tells the kinds of null apart."""

    def _read_value(self):
        while len(self._input) <= self._offset:
            self._input += self._receive()
        marker = chr(self._input[self._offset])
        value = super()._read_value()
        if isinstance(value, dict):
            value = [element for pair in value.items() for element in pair]
        if isinstance(value, ReplyError):
            value = value.message
        return marker, tuple(value) if isinstance(value, list) else value


class Layout:
    """Replaces the placeholders @0, @1 and so on with `tags`, and back in replies."""

    def __init__(self, address, protocol, name, tags):
        self.connection = Connection(address)
        self.connection.execute("HELLO", protocol)
        self.parser = ExactParser(self.connection._receive_bytes)
        self.name = name
        self.tags = tags

    def expand(self, word):
        return re.sub(
            r"\{@(\d)\}",
            lambda match: f"{{{self.tags[int(match[1])]}}}{self.name}{match[1]}:",
            word,
        )

    def restore(self, value):
        if isinstance(value, tuple):
            return tuple(map(self.restore, value))
        if isinstance(value, str):
            return re.sub(rf"\{{\w+\}}{self.name}(\d):", r"{@\1}", value)
        return value

    def send_commands(self, commands):
        self.connection.socket.sendall(
            b"".join(encode_command(*(self.expand(str(w)) for w in words)) for words in commands)
        )

    def read_replies(self, count):
        return [self.restore(self.parser.parse_reply()) for _ in range(count)]


def find_tags(cluster, shard_id, count):
    tags = [cluster.find_key_in_shard(shard_id, f"tag{index}x") for index in range(4 * count)]
    return list({compute_slot(tag): tag for tag in tags}.values())[:count]


@pytest.fixture
def open_layouts(routed_cluster):
    """Returns a function that opens the layout of one slot, and that of all shards."""
    with ExitStack() as cleanup:

        def open_both(protocol, cluster=routed_cluster):
            address = cluster.get_endpoints("cluster", "b")[0]
            tags = [tag for shard in range(SHARD_COUNT) for tag in find_tags(cluster, shard, 2)]
            layouts = [
                Layout(address, protocol, "one", [tags[0]] * len(tags)),
                Layout(address, protocol, "many", tags),
            ]
            for layout in layouts:
                cleanup.enter_context(layout.connection)
            return layouts

        yield open_both


def execute_on_both(layouts, commands):
    for layout in layouts:
        layout.send_commands(commands)
    return [layout.read_replies(len(commands)) for layout in layouts]


def make_value(generator, key, kind):
    members = generator.sample(MEMBERS, generator.randint(1, len(MEMBERS)))
    if generator.random() < 0.15:
        members += [f"member{index}" for index in range(200)]
    match kind:
        case "string":
            commands = [("SET", key, generator.choice(["7", "ohmytext", "x" * 5000, ""]))]
        case "list":
            commands = [("RPUSH", key, *members)]
        case "set":
            commands = [("SADD", key, *members)]
        case "zset":
            pairs = [word for member in members for word in (generator.randint(-3, 3), member)]
            commands = [("ZADD", key, *pairs)]
        case "hash":
            commands = [
                ("HSET", key, *[word for member in members for word in (member, "1")]),
                ("HPEXPIREAT", key, DEADLINE + 7, "FIELDS", 1, generator.choice(MEMBERS)),
            ]
        case "stream":
            commands = [("XADD", key, f"{n}-1", "field", n) for n in range(1, len(members) % 5 + 2)]
            if generator.random() < 0.9:
                commands.append(("XGROUP", "CREATE", key, "group", generator.choice(["0", "$"])))
        case "sketch":
            commands = [("PFADD", key, *members)]
        case "geo":
            commands = [("GEOADD", key, 13 + n / 10, 38, m) for n, m in enumerate(members[:7])]
        case _:
            return []
    if generator.random() < 0.3:
        commands.append(("PEXPIREAT", key, DEADLINE + generator.randint(0, 5)))
    return commands


# In a template, K is a key, M a member, N a small count and E a side of a list.
TEMPLATES = {
    "string": [
        "MGET K K K",
        "MSET K M K M K M",
        "MSET K M K",
        "MSETNX K M K M",
        "MSETEX 2 K M K M",
        "MSETEX 2 K M K M NX",
        f"MSETEX 2 K M K M XX PXAT {DEADLINE}",
        "MSETEX 2 K M K M KEEPTTL",
        "MSETEX 2 K M K M PXAT 1",
        "BITOP AND K K K",
        "BITOP XOR K K K K",
        "BITOP NOT K K",
        "LCS K K",
        "APPEND K M",
        "SETRANGE K 300 M",
        "INCR K",
    ],
    "list": [
        "LMOVE K K E E",
        "BLMOVE K K E E 0.001",
        "BLMOVE K K E up 0.001",
        "RPOPLPUSH K K",
        "BRPOPLPUSH K K 0.001",
        "LMPOP 3 K K K E",
        "LMPOP 3 K K K E COUNT N",
        "BLMPOP 0.001 3 K K K E COUNT N",
        "BLPOP K K K 0.001",
        "BRPOP K K K 0.001",
        "BRPOP K K -1",
        "SORT K ALPHA STORE K",
        "LPUSH K M",
        "LRANGE K 0 -1",
    ],
    "set": [
        "SMOVE K K M",
        "SUNION K K K",
        "SINTER K K",
        "SDIFF K K K",
        "SINTERCARD 2 K K LIMIT N",
        "SUNIONSTORE K K K",
        "SINTERSTORE K K K",
        "SDIFFSTORE K K K",
        "SREM K M",
        "SCARD K",
    ],
    "zset": [
        "ZUNION 2 K K WITHSCORES",
        "ZINTER 2 K K AGGREGATE MAX WITHSCORES",
        "ZDIFF 2 K K WITHSCORES",
        "ZINTERCARD 2 K K",
        "ZUNIONSTORE K 2 K K WEIGHTS 2 0.5",
        "ZINTERSTORE K 2 K K",
        "ZDIFFSTORE K 2 K K",
        "ZRANGESTORE K K 0 N",
        "ZMPOP 3 K K K MIN COUNT N",
        "ZMPOP 2 K K MAX",
        "BZMPOP 0.001 3 K K K MAX COUNT N",
        "BZPOPMIN K K K 0.001",
        "BZPOPMAX K K K 0.001",
        "ZINCRBY K 1.5 M",
    ],
    "hash": [
        "HINCRBY K M 2",
        "HDEL K M M",
        f"HPEXPIREAT K {DEADLINE + 9} FIELDS 1 M",
        "HPEXPIREAT K 1 FIELDS 1 M",
        "HPERSIST K FIELDS 1 M",
    ],
    "stream": [
        "XREAD COUNT N STREAMS K K K 0 1-1 9",
        "XREAD STREAMS K K + $",
        "XREAD BLOCK 1 STREAMS K K K $ 2 +",
        "XREAD STREAMS K K 0 invalid",
        "XREADGROUP GROUP group consumer COUNT N STREAMS K K K > > >",
        "XREADGROUP GROUP group consumer BLOCK 1 NOACK STREAMS K K > >",
        "XREADGROUP GROUP group consumer STREAMS K K 0 >",
        "XADD K 50-* field M",
    ],
    "sketch": ["PFCOUNT K K K", "PFMERGE K K K", "PFADD K M"],
    "geo": [
        "GEOSEARCHSTORE K K FROMLONLAT 13 38 BYRADIUS 30 km",
        "GEORADIUS K 13 38 30 km STORE K",
        "GEORADIUSBYMEMBER K M 30 km STOREDIST K",
    ],
}
GENERIC_TEMPLATES = [
    "RENAME K K",
    "RENAMENX K K",
    "COPY K K",
    "COPY K K REPLACE",
    "DEL K K K",
    "UNLINK K K",
    "EXISTS K K K",
    "TOUCH K K",
    f"PEXPIREAT K {DEADLINE + 8}",
]


def make_command(generator, kind):
    template = generator.choice(TEMPLATES[kind] if generator.random() < 0.7 else GENERIC_TEMPLATES)
    choices = {"K": KEYS, "M": MEMBERS, "N": ["0", "1", "2", "3", "300"], "E": ["LEFT", "RIGHT"]}
    return tuple(generator.choice(choices.get(word, [word])) for word in template.split())


def make_script(generator, kind):
    """Returns an EVAL that declares some of its keys, and may fail after some of its calls."""
    commands = [make_command(generator, kind) for _ in range(generator.randint(1, 4))]
    calls = [
        "redis.{}({})".format(generator.choice(["call", "pcall"]), ", ".join(map(repr, command)))
        for command in commands
    ]
    calls = [
        f"#{call}" if command[0] in UNORDERED_COMMANDS else call
        for call, command in zip(calls, commands)
    ]
    declared_keys = generator.sample(KEYS, generator.randint(2, len(KEYS)))
    return ("EVAL", "return {" + ", ".join(calls) + "}", len(declared_keys), *declared_keys)


def make_request(generator, kind, token):
    """Returns the commands to send, and those whose replies make up the last reply."""

    def make_any():
        return (make_script if generator.random() < 0.25 else make_command)(generator, kind)

    has_token = generator.random() < 0.3
    if generator.random() < 0.55:
        command = make_any()
        return [("IDEMPOTENT", token, *command)] * 2 if has_token else [command], command
    commands = [("IDEMPOTENT", token)] * has_token
    commands += [make_any() for _ in range(generator.randint(2, 5))]
    commands += [("PING",)] * (generator.random() < 0.2)
    return [("MULTI",), *commands, ("EXEC",)] * (1 + has_token), commands


def normalize_reply(command, reply):
    marker, value = reply
    if not isinstance(value, tuple):
        return reply
    if isinstance(command, list):
        return marker, tuple(normalize_reply(*pair) for pair in zip(command, value, strict=True))
    return (marker, tuple(sorted(value))) if command[0] in UNORDERED_COMMANDS else reply


DESCRIBE_KEY = """
local key = KEYS[1]
local kind = redis.call('TYPE', key).ok
local value = false
if kind == 'string' then value = redis.sha1hex(redis.call('GET', key)) end
if kind == 'list' then value = redis.call('LRANGE', key, 0, -1) end
if kind == 'zset' then value = redis.call('ZRANGE', key, 0, -1, 'WITHSCORES') end
if kind == 'set' then value = redis.call('SORT_RO', key, 'ALPHA') end
if kind == 'stream' then
  value = {redis.call('XRANGE', key, '-', '+'), redis.call('XINFO', 'GROUPS', key)}
end
if kind == 'hash' then
  value = redis.call('HKEYS', key)
  table.sort(value)
  value = {value, redis.call('HMGET', key, unpack(value)),
           redis.call('HPEXPIRETIME', key, 'FIELDS', #value, unpack(value))}
end
return {kind, value, redis.call('PEXPIRETIME', key)}
"""


def check_random_request(layouts, generator, kind, token):
    kinds = [kind] * 6 + ["missing"] * 3 + [generator.choice(list(TEMPLATES))]
    setup = [("DEL", key) for key in KEYS]
    for key in KEYS:
        setup += make_value(generator, key, generator.choice(kinds))
    execute_on_both(layouts, setup)
    commands, executed = make_request(generator, kind, token)
    descriptions = [("EVAL_RO", DESCRIBE_KEY, 1, key) for key in KEYS]
    all_replies = execute_on_both(layouts, commands + descriptions)
    # A move or a failover may refuse a blocking read from `$`, which has no effect.
    for _ in range(20):
        is_refused = any("may have missed an entry" in str(replies[0]) for replies in all_replies)
        if commands[0][:2] != ("XREAD", "BLOCK") or not is_refused:
            break
        all_replies = execute_on_both(layouts, commands + descriptions)
    expected, actual = (
        [normalize_reply(executed, reply) for reply in replies[: len(commands)]]
        + replies[len(commands) :]
        for replies in all_replies
    )
    for command, actual_reply, expected_reply in zip(commands + descriptions, actual, expected):
        assert actual_reply == expected_reply, f"{command[-1]} after {commands}"


@pytest.mark.parametrize("kind", TEMPLATES)
@pytest.mark.parametrize(
    ("protocol", "request_count"),
    [(2, 70), (3, 70), pytest.param(3, 3000, marks=pytest.mark.soak)],
)
def test_random_requests(routed_cluster, open_layouts, kind, protocol, request_count):
    layouts = open_layouts(protocol)
    name = f"{kind}{protocol}-{request_count}"
    generator = random.Random(name)
    for index in range(request_count):
        token = f"{{@{generator.randrange(len(KEYS))}}}{name}-{index}"
        check_random_request(layouts, generator, kind, token)
    routed_cluster.wait_until_replicated()


@pytest.mark.parametrize("move_count", [12, pytest.param(400, marks=pytest.mark.soak)])
def test_random_requests_while_their_slots_move(start_cluster, open_layouts, move_count):
    cluster = start_cluster(shard_count=SHARD_COUNT, settings={"server.write_timeout": "20s"})
    layouts = open_layouts(2, cluster)
    generator = random.Random(2)

    def move_slots():
        for index in range(move_count):
            round_index, tag_index = divmod(index, len(KEYS))
            slot = compute_slot(layouts[1].tags[tag_index])
            target = (tag_index // 2 + round_index + 1) % SHARD_COUNT
            cluster.run_cluster("move-slots", "--slots", slot, "--to", target)

    with ThreadPoolExecutor(1) as pool:
        moves = pool.submit(move_slots)
        for index in itertools.takewhile(lambda _: not moves.done(), itertools.count()):
            kind = generator.choice(list(TEMPLATES))
            check_random_request(layouts, generator, kind, f"{{@{index % len(KEYS)}}}{index}")
        moves.result()
    cluster.wait_until_replicated()


def test_keyspace_events_of_each_key(routed_cluster, open_layouts):
    layouts = open_layouts(2)
    generator = random.Random(1)
    with Connection(layouts[0].connection.address) as subscriber:
        subscriber.execute("CONFIG", "SET", "notify-keyspace-events", "KA")
        subscriber.execute("PSUBSCRIBE", "__keyspace@0__:*")
        for index in range(80):
            kind = generator.choice(list(TEMPLATES))
            check_random_request(layouts, generator, kind, f"{{@0}}events-{index}")
        execute_on_both(layouts, [("SET", key, 1) for key in KEYS])
        copy = [("GET", KEYS[0]), ("COPY", KEYS[0], "{@4}copy"), ("DEL", "{@4}copy")]
        execute_on_both(layouts, [("MULTI",), *copy, ("EXEC",)])
        execute_on_both(layouts, [("RENAME", key, key + "-end") for key in KEYS])
        events = [defaultdict(list), defaultdict(list)]
        end_count = 0
        while end_count < 2 * len(KEYS):
            _, _, channel, event = subscriber.read_reply()
            end_count += channel.endswith("-end")
            index = int("}many" in channel)
            events[index][layouts[index].restore(channel)].append(event)
    layouts[0].connection.execute("CONFIG", "SET", "notify-keyspace-events", "")
    assert events[1] == events[0]


def test_sort_reads_the_keys_of_its_patterns_on_another_shard(open_layouts):
    commands = [
        ("DEL", "{@2}list"),
        ("RPUSH", "{@2}list", "a", "b", "c"),
        ("MSET", "{@2}weight-a", 3, "{@2}weight-b", 1, "{@2}weight-c", 2),
        ("HSET", "{@2}hash-b", "field", "value"),
    ]
    sort = ("SORT", "{@2}list", "BY", "{@2}weight-*", "GET", "#", "GET", "{@2}hash-*->field")
    commands += [("MULTI",), ("MSET", "{@0}a", 1, "{@0}b", 1, "{@0}c", 1), sort, ("EXEC",)]
    commands += [(*sort, "STORE", "{@4}sorted"), ("LRANGE", "{@4}sorted", 0, -1)]
    expected, actual = execute_on_both(open_layouts(2), commands)
    assert actual == expected
    assert [value for _, value in actual[-1][1]] == ["b", "value", "c", "", "a", ""]


def test_function_and_slow_requests(open_layouts):
    library = """#!lua name=spanning
    redis.register_function('count', function(keys, arguments)
      for round = 1, tonumber(arguments[1]) do
        for _, key in ipairs(keys) do redis.call('HINCRBY', key, round % 50, 1) end
      end
      return redis.call('HGET', keys[#keys], 1)
    end)"""
    count = ("FCALL", "count", len(KEYS), *KEYS)
    endless = ("EVAL", "redis.call('DEL', KEYS[1]) while true do end", 2, KEYS[2], KEYS[4])
    commands = [
        ("FUNCTION", "LOAD", "REPLACE", library),
        ("DEL", *KEYS),
        (*count, 1),
        (*count, 500),
    ]
    commands += [endless, ("IDEMPOTENT", "{@1}endless", *endless)]
    commands += [("MULTI",), ("DEL", KEYS[0]), endless, ("EXEC",), ("EXISTS", *KEYS)]
    commands += [("IDEMPOTENT", "{@1}endless", *count, 1)]
    replies = []
    for layout in open_layouts(3):
        layout.send_commands(commands)
        # The cause of a stop follows the comma, and depends on the timing.
        replies.append(
            [str(value).split(",")[0] for _, value in layout.read_replies(len(commands))]
        )
    assert replies[1] == replies[0]
    assert replies[1][-3:-1] == ["ERR Transaction stopped and its writes undone", str(len(KEYS))]


def test_shard_messages_of_blocks_and_scripts(open_layouts):
    for layout in open_layouts(2):
        channel = layout.expand("{@4}channel")
        with Connection(layout.connection.address) as subscriber:
            subscriber.execute("SSUBSCRIBE", channel)
            script = "redis.call('DEL', KEYS[1], KEYS[2]) redis.call('SPUBLISH', ARGV[1], 'script')"
            commands = [("MULTI",), ("DEL", *KEYS[:3]), ("SPUBLISH", channel, "block"), ("EXEC",)]
            commands += [("EVAL", script, 2, KEYS[0], KEYS[2], channel)]
            layout.send_commands(commands)
            assert layout.read_replies(len(commands))[-1] == ("$", None)
            assert {subscriber.read_reply()[2] for _ in range(2)} == {"block", "script"}


def test_commands_without_keys_inside_a_block(open_layouts):
    layouts = open_layouts(2)
    for text in [
        "WAIT 0 0",
        "WAIT 9 0",
        "WAITAOF 0 9 0",
        "UNWATCH",
        "ECHO text",
        "SELECT 0",
        "PUBLISH channel message",
        "CLIENT SETNAME name",
        "CLUSTER KEYSLOT key",
        "COMMAND COUNT",
        "DBSIZE",
        "SCRIPT EXISTS missing",
    ]:
        writes = [("SET", KEYS[0], text), ("SET", KEYS[2], text)]
        commands = [("MULTI",), writes[0], tuple(text.split()), writes[1], ("EXEC",)]
        expected, actual = execute_on_both(layouts, [*commands, ("MGET", KEYS[0], KEYS[2])])
        assert actual == expected, text


def test_reads_of_a_slot_that_is_being_loaded_or_paused(start_cluster):
    cluster = start_cluster(shard_count=2, settings={"server.write_timeout": "20s"})
    loaded, loading = find_tags(cluster, 1, 2)
    (other,) = find_tags(cluster, 0, 1)
    with cluster.connect_to_endpoint() as client, cluster.connect_to_primary(1) as primary:
        client.execute("CLIENT", "PAUSE", 600_000, "WRITE")
        assert client.execute("SUNION", other, loaded) == []
        client.execute("CLIENT", "UNPAUSE")
        primary.execute("MIGRATION", "BEGIN", loading, 1)
        primary.execute("MIGRATION", "ACQUIRE", loading, 1, 1)
        # This origin has generation 1, and is incomplete.
        primary.execute("MIGRATION", "RESET", loading, 1, 1, 1, 0, b"\x01\x00")
        script = ("EVAL_RO", "return redis.call('GET', KEYS[2])", 2, other, loading)
        reads = [("MGET", other, loaded, loading), ("SINTER", other, loading), script]
        replies = client.execute_pipeline([("GET", loading), *reads])
        assert [getattr(reply, "code", reply) for reply in replies] == ["LOADING"] * 4
        assert client.execute("MGET", other, loaded) == [None, None]
        # The shard with the most keys is the home.
        write, read = ("INCR", other), ("GET", loading)
        for commands in ([write, write, read], [write, read, read]):
            reply = client.execute_pipeline([("MULTI",), *commands, ("EXEC",)])[-1]
            assert isinstance(reply, ReplyError) and reply.code == "EXECABORT", commands
            assert client.execute("GET", other) is None
