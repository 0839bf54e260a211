"""No call of a script or function leaves state behind that a later call can see."""

import pytest

from harness import ReplyError


@pytest.fixture
def other_user(connect, client):
    """Returns a connection of a user that may only run read-only code."""
    client.execute("ACL", "SETUSER", "reader", "on", ">secret", "+eval_ro", "+fcall_ro")
    connection = connect()
    connection.execute("AUTH", "reader", "secret")
    return connection


def load_function(client, top_level_code, body):
    client.execute(
        "FUNCTION",
        "LOAD",
        "REPLACE",
        f"#!lua name=library\n{top_level_code}\nredis.register_function{{function_name='probe', "
        f"flags={{'no-writes'}}, callback=function(keys, arguments) {body} end}}",
    )


@pytest.mark.parametrize(
    "setting, expression",
    [
        ("encode_number_precision(1)", "cjson.encode, 12345"),
        ("encode_max_depth(1)", "cjson.encode, {{1}}"),
        ("decode_max_depth(1)", "cjson.decode, '[[1]]'"),
        ("encode_sparse_array(true)", "cjson.encode, {[100] = 1}"),
        ("encode_sparse_array(false, 1, 1)", "cjson.encode, {[3] = 1}"),
        ("encode_invalid_numbers('null')", "cjson.encode, 1 / 0"),
        ("decode_invalid_numbers(false)", "cjson.decode, '0x10'"),
    ],
)
def test_json_setting_lasts_for_one_call(client, other_user, setting, expression):
    probe = f"return {{pcall({expression})}}"
    expected = client.execute("EVAL", probe, 0)
    assert other_user.execute("EVAL_RO", f"cjson.{setting} {probe}", 0) != expected
    assert client.execute("EVAL", probe, 0) == expected
    with pytest.raises(ReplyError, match="deliberate"):
        other_user.execute("EVAL_RO", f"cjson.{setting} error('deliberate')", 0)
    assert client.execute("EVAL", probe, 0) == expected


def test_random_seed_lasts_for_one_call(client, other_user):
    draw = "return {math.random(2^30), math.random(2^30)}"
    seeded = other_user.execute("EVAL_RO", f"math.randomseed(7) {draw}", 0)
    assert client.execute("EVAL", f"math.randomseed(7) {draw}", 0) == seeded
    other_user.execute("EVAL_RO", "math.randomseed(7)", 0)
    assert client.execute("EVAL", draw, 0) != seeded


def test_library_cannot_read_the_arguments_of_an_earlier_script(client, other_user):
    other_user.execute("EVAL_RO", "return 1", 0, "private")
    load_function(client, "local seen = (rawget(_G, 'ARGV') or {})[1]", "return seen")
    assert client.execute("FCALL_RO", "probe", 0) is None


@pytest.mark.parametrize("expression", ["collectgarbage('count')", "gcinfo()"])
def test_heap_size_does_not_show_earlier_scripts(client, other_user, expression):
    other_user.execute("EVAL_RO", f"return #'{'x' * 2**22}'", 0)
    assert client.execute("EVAL", f"return {expression}", 0) < 64
    allocate = f"collectgarbage() local before = {expression} local text = ('y'):rep(2^20)"
    assert client.execute("EVAL", f"{allocate} return {expression} - before", 0) >= 1000


def test_script_cannot_stop_the_collector(client, other_user):
    other_user.execute("EVAL_RO", "collectgarbage('setpause', 1e6) collectgarbage('stop')", 0)
    script = """local weak = setmetatable({{}}, {__mode = 'v'})
                for i = 1, 1e6 do if not weak[1] then return 1 end local garbage = {} end"""
    assert client.execute("EVAL", script, 0) == 1


@pytest.mark.parametrize(
    "top_level_code, body",
    [
        ("local count = 0", "count = count + 1 return count"),
        ("local seen = {}", "seen[#seen + 1] = 1 return #seen"),
        ("local seen = {inner = {}}", "table.insert(seen.inner, 1) return #seen.inner"),
        ("local left = {1, 2, 3}", "return table.remove(left)"),
        ("local name = {'a'}", "name[1] = name[1] .. 'b' return name[1]"),
        ("local n = 0 local function count() n = n + 1 return n end", "return count()"),
        ("local t = {}", "local x = t.x setmetatable(t, {__index = {x = 1}}) return x"),
        (
            "local t = setmetatable({}, {count = 0})",
            "local m = getmetatable(t) m.count = m.count + 1 return m.count",
        ),
        ("local t = {[{0}] = 1}", "local key = next(t) key[1] = key[1] + 1 return key[1]"),
        ("local next_letter = ('abc'):gmatch('.')", "return next_letter()"),
        (
            "local count = coroutine.wrap(function() for i = 1, 9 do coroutine.yield(i) end end)",
            "return count()",
        ),
        (
            "local json = cjson.new() json.encode_number_precision(3)",
            "local text = json.encode(12345) json.encode_number_precision(1) return text",
        ),
    ],
)
def test_every_call_sees_a_newly_loaded_library(client, other_user, top_level_code, body):
    load_function(client, top_level_code, body)
    expected = other_user.execute("FCALL_RO", "probe", 0)
    assert client.execute_pipeline([("FCALL", "probe", 0)] * 2) == [expected] * 2


def test_failed_function_leaves_no_state(client):
    load_function(client, "local last", "last = arguments[1] or last assert(not last) return 1")
    with pytest.raises(ReplyError, match="assertion failed"):
        client.execute("FCALL", "probe", 0, "private")
    assert client.execute("FCALL", "probe", 0) == 1
