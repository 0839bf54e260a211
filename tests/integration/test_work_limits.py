"""No request occupies a worker for long, whatever the size of its values.

The requests come from the command table, and Callgrind counts the worker's instructions. So a new
command that does not report its work with add_work() fails here, on a machine of any speed.
"""

import re
import subprocess

import pytest

from harness.command_requests import generate_requests, read_syntax_lines
from harness.paths import BUILD_DIRECTORY
from harness.resp import encode_command

# The meter allows a request 1,024 units of work. One pass over a large value takes several times as
# many instructions as this limit.
MAX_INSTRUCTION_COUNT = 2_000_000
# A page of DUMPSCAN has a fixed size, which the meter cannot scale down like the other limits.
LIMIT_FACTORS = {"DUMPSCAN": 16}
SIZE = 200_000
STRING_BYTES = 32 * 2**20


def repeat_call(arguments, key):
    return ("EVAL", f"for i = 1, {SIZE} do redis.call({arguments}) end", 1, key)


def fill_both_keys(arguments):
    return [repeat_call(arguments, key) for key in ("{t}a", "{t}b")]


LARGE_STRINGS = [("SETRANGE", key, STRING_BYTES, "x") for key in ("{t}a", "{t}b")]
MANY_KEYS = repeat_call("'SET', KEYS[1] .. i, i", "{t}k")
LARGE_SCRIPT = "return(" + "+".join(["#KEYS"] * SIZE) + ")"
LARGE_LIBRARY = (
    f"#!lua name=large\nlocal t = {{}} for i = 1, {SIZE} do t[i] = i end "
    "redis.register_function{function_name='f', callback=function() return #t end, "
    "flags={'no-writes'}}"
)

# For each section of the command reference: the commands that create its large values, and the
# placeholders whose values differ from DEFAULT_VALUES.
FAMILIES = {
    "Strings": (
        [*LARGE_STRINGS, ("SETRANGE", "{t}text", 2000, "x")],
        {
            "key": ["{t}a", "{t}new"],
            "key1 key2": ["{t}text"],
            "offset": ["0", str(2 * STRING_BYTES)],
        },
    ),
    "Keys": (
        [
            MANY_KEYS,
            repeat_call("'ZADD', KEYS[1], i, i", "{t}a"),
            repeat_call("'HSET', KEYS[1], i, i", "{t}b"),
            repeat_call("'SADD', KEYS[1], i", "{t}set"),
            repeat_call("'RPUSH', KEYS[1], i", "{t}list"),
            repeat_call("'XADD', KEYS[1], i, 'f', i", "{t}stream"),
            ("SETRANGE", "{t}string", STRING_BYTES, "x"),
        ],
        {"key source": ["{t}a", "{t}b", "{t}set", "{t}list", "{t}stream", "{t}string"]},
    ),
    "Hashes": (fill_both_keys("'HSET', KEYS[1], i, i"), {}),
    "Lists": (fill_both_keys("'RPUSH', KEYS[1], i % 2"), {"pattern": ["{t}k*", "nosort"]}),
    "Sets": (fill_both_keys("'SADD', KEYS[1], i"), {}),
    "Sorted sets": (
        fill_both_keys("'ZADD', KEYS[1], 0, i"),
        {"start min": ["0", "-"], "stop max": ["-1", "+inf", "+"]},
    ),
    "Streams": (
        [
            repeat_call("'XADD', KEYS[1], i, 'f', i", "{t}a"),
            ("XGROUP", "CREATE", "{t}a", "behind", 0),
            ("XGROUP", "CREATE", "{t}a", "pending", 0),
            ("XREADGROUP", "GROUP", "pending", 1, "STREAMS", "{t}a", ">"),
            repeat_call("'XGROUP', 'CREATECONSUMER', KEYS[1], 'behind', i", "{t}a"),
            repeat_call("'XGROUP', 'CREATE', KEYS[1], i, 0, 'MKSTREAM'", "{t}b"),
        ],
        {
            "key": ["{t}a", "{t}b"],
            "group": ["pending", "behind", "new"],
            "start": ["-"],
            "end": ["+"],
            "id": ["1", ">"],
            "min-idle-time": ["0", "1000000"],
            "threshold last-id": ["1", str(SIZE)],
            "count": [str(SIZE), "1"],
        },
    ),
    "Geospatial indexes": (
        fill_both_keys("'GEOADD', KEYS[1], i / 1e5, 1, i"),
        {"unit": ["km"], "radius width height": ["1000"]},
    ),
    "Bitmaps": (
        LARGE_STRINGS,
        {"type": ["u8"], "offset": ["0", str(16 * STRING_BYTES)]},
    ),
    "HyperLogLog": (fill_both_keys("'PFADD', KEYS[1], i"), {}),
    "Scripts and functions": (
        [("FUNCTION", "LOAD", LARGE_LIBRARY)],
        {"script": [LARGE_SCRIPT], "function": ["f"], "library": ["large"]},
    ),
}

DEFAULT_VALUES = {
    "key source": ["{t}a", "{t}a {t}b"],
    "destination newkey": ["{t}new", "{t}b"],
    "numkeys": ["1", "2"],
    "count": [str(SIZE), "1", str(SIZE // 2), str(-SIZE)],
    "index offset rank limit": ["0", str(SIZE // 2)],
    "start cursor db ttl": ["0"],
    "end stop": ["-1", "0"],
    "element pivot consumer": ["1", "absent"],
    "pattern": ["*absent"],
}

# These need an argument that the syntax cannot supply, or always fail.
COMMANDS_WITHOUT_VALID_REQUEST = {
    *(
        "MOVE",
        "SWAPDB",
        "TOKENSET",
        "RESTORE",
        "EVALSHA",
        "EVALSHA_RO",
        "SCRIPT SHOW",
        "SCRIPT KILL",
    ),
    *("RESTORE-ASKING", "CLUSTERSCAN"),
    *("FUNCTION KILL", "FUNCTION LOAD", "FUNCTION RESTORE"),
}
# The commands of these sections do not read values.
OTHER_SECTIONS = {"Transactions", "Pub/Sub", "Connections", "Server and cluster"}


def measure_requests(directory, preparation, pipelines, *options):
    """Returns the outcome and the instruction count of the last request of each pipeline."""
    commands = [("PREPARE", *command) for command in preparation]
    for *queued, measured in pipelines:
        commands += [*(("QUEUE", *command) for command in queued), ("MEASURE", *measured)]
    profile_path = directory / "profile"
    process = subprocess.run(
        ["valgrind", "-q", "--tool=callgrind", "--instr-atstart=no", "--collect-atstart=no"]
        + ["--combine-dumps=yes", f"--callgrind-out-file={profile_path}"]
        + [BUILD_DIRECTORY / "request_meter", *options],
        input=b"".join(encode_command(*command) for command in commands),
        stdout=subprocess.PIPE,
        check=True,
    )
    counts = re.findall(r"^totals: (\d+)", profile_path.read_text(), re.MULTILINE)
    profile_path.unlink()
    # The last profile is written at the exit.
    return list(zip(process.stdout.decode().splitlines(), map(int, counts[:-1]), strict=True))


def find_stalls(pipelines, results):
    return [
        f"{count:,} instructions: {' '.join(map(str, pipeline[-2:][0]))[:120]}"
        for pipeline, (_, count) in zip(pipelines, results, strict=True)
        if count > MAX_INSTRUCTION_COUNT * LIMIT_FACTORS.get(pipeline[-1][0], 1)
    ]


def test_every_command_family_has_large_values():
    assert set(read_syntax_lines()) == set(FAMILIES) | OTHER_SECTIONS


@pytest.mark.parametrize("family", FAMILIES)
def test_no_command_stalls_the_worker(tmp_path, family):
    preparation, overrides = FAMILIES[family]
    cases = [
        (syntax, [request])
        for syntax in read_syntax_lines()[family]
        for request in generate_requests(syntax, [DEFAULT_VALUES, overrides], max_choice_count=2)
    ]
    pipelines = [pipeline for _, pipeline in cases]
    results = measure_requests(tmp_path, preparation, pipelines)
    assert not (stalls := find_stalls(pipelines, results)), "\n".join(stalls)
    valid = {case[0] for case, (outcome, _) in zip(cases, results) if not outcome.startswith("-")}
    invalid = {re.sub(r" [^A-Z].*", "", syntax) for syntax, _ in cases if syntax not in valid}
    assert invalid <= COMMANDS_WITHOUT_VALID_REQUEST


def test_no_script_or_block_stalls_the_worker(tmp_path):
    statements = [
        "while true do end",
        "while true do redis.pcall('INCR', KEYS[1] .. 'counter') end",
        "while true do redis.pcall('SRANDMEMBER', KEYS[1], 100) end",
        "coroutine.wrap(function() while true do end end)()",
        "while true do coroutine.wrap(function() end)() end",
        "while true do collectgarbage() end",
        "redis.pcall('SMEMBERS', KEYS[1])",
        "string.rep('x', 1e8)",
        "string.find(string.rep('a', 1000), '.-.-.-.-b')",
        "local t = {} for i = 1, 20 do t = {t, t} end cjson.encode(t)",
        "local t = {} for i = 1, 20 do t = {t, t} end cmsgpack.pack(t)",
        "local t = {} for i = 1, 20 do t = {t, t} end return t",
        "local t = {('x'):rep(9999)} for i = 1, 12 do t = {t, t} end cmsgpack.pack(t)",
        "local s, t = ('x'):rep(9999), {} for i = 1, 999 do t[i] = s end table.sort(t)",
        "local s, t = ('x'):rep(9999), {} for i = 1, 999 do t[i] = s end table.concat(t)",
    ]
    pipelines = [
        *([("EVAL", statement, 1, "{t}a")] for statement in statements),
        [("IDEMPOTENT", "{t}token", "SMEMBERS", "{t}a")],
        [("MULTI",), ("SMEMBERS", "{t}a"), ("EXEC",)],
        [("MULTI",), *[("SRANDMEMBER", "{t}a", 100)] * 1000, ("EXEC",)],
        [("FUNCTION", "LOAD", LARGE_LIBRARY)],
        [("FUNCTION", "RESTORE", "x" * (STRING_BYTES // 32))],
        [("RESTORE", "{t}new", 0, "x" * (STRING_BYTES // 32))],
        [("SADD", "{t}a", *range(SIZE, SIZE + 20_000))],
    ]
    results = measure_requests(tmp_path, [repeat_call("'SADD', KEYS[1], i", "{t}a")], pipelines)
    assert not (stalls := find_stalls(pipelines, results)), "\n".join(stalls)
    assert [outcome for outcome, _ in results] == ["offloaded"] * len(pipelines)


def test_unreported_work_is_found(tmp_path):
    pipelines = [[("KEYS", "*absent")]]
    results = measure_requests(tmp_path, [MANY_KEYS], pipelines, "bug_ignore_work_limit")
    assert find_stalls(pipelines, results)
