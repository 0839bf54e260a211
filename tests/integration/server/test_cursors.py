"""Cursors survive Lua's conversion to a number and back, which keeps 14 digits."""

import pytest

ELEMENT_COUNT = 1000
COUNT_ELEMENTS = """
    local cursor, count = 0, 0
    repeat
        local command = {unpack(ARGV)}
        for _, argument in ipairs({tostring(cursor), 'COUNT', 1}) do
            table.insert(command, argument)
        end
        local page = redis.call(unpack(command))
        cursor, count = tonumber(page[1]), count + #page[2]
    until cursor == 0
    return count
"""


@pytest.mark.parametrize("scan", ["SCAN", "HSCAN", "SSCAN", "ZSCAN"])
def test_script_passes_a_cursor_through_a_number(client, tag, scan):
    make_write, strings_per_element = {
        "SCAN": (lambda index: ("SET", f"{tag}{index}", 1), 1),
        "HSCAN": (lambda index: ("HSET", tag, index, 1), 2),
        "SSCAN": (lambda index: ("SADD", tag, index), 1),
        "ZSCAN": (lambda index: ("ZADD", tag, 1, index), 2),
    }[scan]
    client.execute_pipeline([make_write(index) for index in range(ELEMENT_COUNT)])
    arguments = [scan] if scan == "SCAN" else [scan, tag]
    string_count = client.execute("EVAL", COUNT_ELEMENTS, 1, tag, *arguments)
    assert string_count == strings_per_element * ELEMENT_COUNT
