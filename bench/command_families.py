#!/usr/bin/python3
"""Compares the primary's CPU time for each command family with Valkey's, on small and huge keys.

usage: PYTHONPATH=tests:bench python3 bench/command_families.py [--seconds S] [FAMILY...]

Connections send pipelined batches, so system calls and the commit wait are amortized. KeelKV
runs with three sites; its figure includes building and sending the log records. Valkey runs with
durability off. The output is a Markdown table of medians over alternating rounds.
"""

import argparse
import random
import shlex
import statistics
import time
from dataclasses import dataclass
from pathlib import Path

from comparison.servers import Server, start_keelkv, start_valkey
from harness.resp import Connection, ReplyError, encode_command

ROUND_COUNT = 3
CONNECTION_COUNT = 32
BATCH_COUNT = 50
COMMANDS_PER_BATCH = 256
END_MARKER = b"end-of-batch"


@dataclass
class Target:
    server: Server
    connections: list[Connection]


@dataclass
class Shape:
    name: str
    key_count: int
    element_count: int


SHAPES = [Shape("small", 1000, 16), Shape("huge", 2, 200_000)]


@dataclass
class Family:
    """In a template, $k and $j are keys, $n is an element index and $r a random number.

    A case is one or more commands separated by ";" that together keep the keys' sizes constant.
    """

    # Executed for each element of each key.
    load: str
    element_cases: list[str]
    # Their cost grows with the key, so a huge key gets batches of one.
    whole_key_cases: list[str]


SETTLE_SCRIPT = (
    "if redis.call('hsetnx', KEYS[1], ARGV[1], 1) == 0 then return 0 end "
    "redis.call('hincrby', KEYS[1], 'gold', 5) redis.call('hdel', KEYS[1], ARGV[1]) return 1"
)
JSON_SCRIPT = "return cjson.encode(cjson.decode(ARGV[1]))"
PATTERN_SCRIPT = "return (ARGV[1]:gsub('(%w+)=(%w+)', '%2=%1'))"
LOOP_SCRIPT = "local sum = 0 for i = 1, 200 do sum = sum + math.floor(i / 2) end return sum"

FAMILIES = {
    "string": Family(
        "APPEND $k 12345678",
        ["STRLEN $k", "GETRANGE $k $n $n", "SETRANGE $k $n x", "SET $k:s $r", "SET $k:s $r EX 900"]
        + ["INCR $k:n", "INCRBYFLOAT $k:f 0.5", "MSET $k:s 1 $j:s 2", "MGET $k:s $j:s"],
        ["GET $k"],
    ),
    "key": Family(
        "HSET $k f$n $r",
        ["EXISTS $k", "TYPE $k", "EXPIRE $k 9000", "TTL $k", "SET $k:s 1; DEL $k:s", "RANDOMKEY"]
        + ["SET $k:s 1; RENAME $k:s $k:r", "SCAN 0"],
        ["COPY $k $k:c REPLACE", "DUMP $k", "KEYS *1"],
    ),
    "hash": Family(
        "HSET $k f$n $r",
        ["HGET $k f$n", "HSET $k f$n $r", "HINCRBY $k f$n 1", "HMGET $k f$n f0 f1", "HRANDFIELD $k"]
        + ["HSET $k x$n 1; HDEL $k x$n", "HSCAN $k 0", "HEXPIRE $k 9$r FIELDS 1 f$n"],
        ["HGETALL $k"],
    ),
    "list": Family(
        "RPUSH $k $n",
        ["RPUSH $k $n; LPOP $k", "LPUSH $k $n; RPOP $k", "LINDEX $k $n", "LSET $k $n $n"]
        + ["LRANGE $k 0 9", "LMOVE $k $k LEFT RIGHT", "LPUSH $k $n; LTRIM $k 0 -2"],
        ["LRANGE $k 0 -1", "LPOS $k none", "LREM $k 0 none", "SORT $k LIMIT 0 10"],
    ),
    "set": Family(
        "SADD $k m$n",
        ["SISMEMBER $k m$n", "SADD $k x$n; SREM $k x$n", "SRANDMEMBER $k", "SSCAN $k 0"]
        + ["SPOP $k; SADD $k m$r"],
        ["SMEMBERS $k", "SINTER $k $j", "SUNION $k $j", "SDIFF $k $j", "SUNIONSTORE $k:u $k $j"],
    ),
    "sorted_set": Family(
        "ZADD $k $r m$n",
        ["ZADD $k $r m$n", "ZINCRBY $k 7 m$n", "ZSCORE $k m$n", "ZREVRANK $k m$n"]
        + ["ZRANGE $k $n $n", "ZRANGE $k $r inf BYSCORE LIMIT 0 10 WITHSCORES", "ZCOUNT $k 0 $r"]
        + ["ZADD $k -1 x; ZPOPMIN $k"],
        ["ZRANGE $k 0 -1 WITHSCORES", "ZUNIONSTORE $k:u 2 $k $j", "ZINTER 2 $k $j"],
    ),
    "stream": Family(
        "XADD $k * field $r",
        ["XLEN $k", "XRANGE $k - + COUNT 10", "XREAD COUNT 1 STREAMS $k 0", "XADD $k:a * field $r"]
        + ["XADD $k:b MAXLEN 100 * field $r"],
        ["XRANGE $k - +"],
    ),
    "geo": Family(
        "GEOADD $k 10.$r 40.$r m$n",
        ["GEOADD $k 10.$r 40.$r m$n", "GEOPOS $k m$n", "GEODIST $k m$n m0"],
        ["GEOSEARCH $k FROMMEMBER m$n BYRADIUS 5 km ASC COUNT 10"],
    ),
    "bitmap": Family(
        "APPEND $k 12345678",
        ["GETBIT $k $n", "SETBIT $k $n 1; SETBIT $k $n 0", "BITFIELD $k INCRBY u8 $n 1"],
        ["BITCOUNT $k", "BITOP XOR $k:x $k $j"],
    ),
    "hyperloglog": Family(
        "PFADD $k $k$n", ["PFADD $k $k$n", "PFCOUNT $k"], ["PFCOUNT $k $j", "PFMERGE $k:m $k $j"]
    ),
    "script": Family(
        "HSET $k f$n $r",
        ['EVAL "return 1" 0', f'EVAL "{SETTLE_SCRIPT}" 1 $k match$r', f'EVAL "{LOOP_SCRIPT}" 0']
        + [f"""EVAL "{JSON_SCRIPT}" 0 '{{"id":$r,"items":[1,2,3],"name":"player"}}'"""]
        + [f'EVAL "{PATTERN_SCRIPT}" 0 gold=$r,rank=$n,name=player'],
        ["""EVAL "return #redis.call('hvals', KEYS[1])" 1 $k"""],
    ),
}
SCRIPT_LABELS = {
    SETTLE_SCRIPT: "(3 hash writes)",
    JSON_SCRIPT: "(cjson)",
    PATTERN_SCRIPT: "(gsub)",
    LOOP_SCRIPT: "(200 iterations)",
}


def expand_words(words: list[str], key: int, other_key: int, element: int) -> list[str]:
    number = str(random.randrange(10**5, 10**6))
    return [
        word.replace("$k", f"{{t}}{key}")
        .replace("$j", f"{{t}}{other_key}")
        .replace("$n", str(element))
        .replace("$r", number)
        for word in words
    ]


def generate_commands(templates: list[list[str]], shape: Shape, count: int) -> list[list[str]]:
    commands: list[list[str]] = []
    while len(commands) < count:
        key, other_key = random.sample(range(shape.key_count), 2)
        element = random.randrange(shape.element_count)
        commands += [expand_words(words, key, other_key, element) for words in templates]
    return commands


def execute_checked(connection: Connection, commands: list[list[str]]) -> None:
    for command, reply in zip(commands, connection.execute_pipeline(commands)):
        if isinstance(reply, ReplyError):
            raise RuntimeError(f"{command} failed on {connection.address}: {reply}")


def load_keys(connections: list[Connection], family: Family, shape: Shape) -> None:
    words = family.load.split()
    commands = [["FLUSHALL", "SYNC"]] + [
        expand_words(words, key, key, element)
        for key in range(shape.key_count)
        for element in range(shape.element_count)
    ]
    for start in range(0, len(commands), 4000):
        for connection in connections:
            execute_checked(connection, commands[start : start + 4000])


def read_cpu_nanoseconds(server: Server) -> int:
    paths = Path(f"/proc/{server.pids[0]}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths)


def wait_for_end_marker(connection: Connection) -> None:
    tail = b""
    while not tail.endswith(END_MARKER + b"\r\n"):
        received = connection.socket.recv(1 << 18)
        if not received:
            raise ConnectionError(f"{connection.address} closed the connection")
        tail = tail[-32:] + received[-32:]


def measure_batches(target: Target, batches: list[bytes], depth: int, seconds: float) -> float:
    """Returns the CPU nanoseconds for each batch, with `depth` batches in flight."""
    start_nanoseconds = read_cpu_nanoseconds(target.server)
    deadline = time.monotonic() + seconds
    batch_count = 0
    while time.monotonic() < deadline:
        for connection in target.connections[:depth]:
            connection.socket.sendall(random.choice(batches))
        for connection in target.connections[:depth]:
            wait_for_end_marker(connection)
        batch_count += depth
    return (read_cpu_nanoseconds(target.server) - start_nanoseconds) / batch_count


def measure_case(
    targets: list[Target], commands: list[list[list[str]]], seconds: float
) -> list[float]:
    """Returns each target's microseconds for one command. `commands` is a list of batches."""
    batches = [
        b"".join(encode_command(*command) for command in [*batch, ["ECHO", END_MARKER.decode()]])
        for batch in commands
    ]
    start_time = time.monotonic()
    for target in targets:
        execute_checked(target.connections[0], commands[0])
    depth = CONNECTION_COUNT if time.monotonic() - start_time < seconds / 2 else 1
    rounds = [
        [measure_batches(target, batches, depth, seconds) for target in targets]
        for _ in range(ROUND_COUNT)
    ]
    return [statistics.median(values) / len(commands[0]) / 1000 for values in zip(*rounds)]


def measure_family(targets: list[Target], name: str, seconds: float) -> None:
    family = FAMILIES[name]
    cells: dict[str, list[str]] = {}
    for shape in SHAPES:
        load_keys([target.connections[0] for target in targets], family, shape)
        for case in family.whole_key_cases + family.element_cases:
            is_slow = case in family.whole_key_cases and shape.name == "huge"
            templates = [shlex.split(command) for command in case.split(";")]
            batches = [
                generate_commands(templates, shape, 1 if is_slow else COMMANDS_PER_BATCH)
                for _ in range(BATCH_COUNT)
            ]
            keelkv, valkey = measure_case(targets, batches, seconds)
            digits = 2 if keelkv < 100 else 0
            cells.setdefault(case, []).append(
                f"{keelkv:.{digits}f} | {valkey:.{digits}f} | {valkey / keelkv:.2f}"
            )
    for case, columns in cells.items():
        for script, label in SCRIPT_LABELS.items():
            case = f"EVAL {label}" if script in case else case
        print(f"| `{case.replace('$', '')}` | {' | '.join(columns)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=0.1, help="for each round of a case")
    parser.add_argument("families", nargs="*", default=list(FAMILIES))
    arguments = parser.parse_args()
    headings = [f"KeelKV, {shape.name} (us) | Valkey | Speedup" for shape in SHAPES]
    print(f"| Command | {' | '.join(headings)} |\n|---{'|--:' * 3 * len(SHAPES)}|")
    with start_keelkv() as keelkv, start_valkey() as valkey:
        addresses = [keelkv.cluster.wait_for_primary()["address"], valkey.addresses[0]]
        targets = [
            Target(server, [Connection(address) for _ in range(CONNECTION_COUNT)])
            for server, address in zip([keelkv, valkey], addresses)
        ]
        for name in arguments.families:
            measure_family(targets, name, arguments.seconds)


if __name__ == "__main__":
    main()
