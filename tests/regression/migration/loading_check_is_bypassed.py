"""A read that does not run on the worker returns nil for a copied key during a reload.

1. The import has copied 500,000 keys of a standalone source. No client changes them.
2. SWAPDB of two unused databases causes a reload.
3. A client repeats MULTI, CLIENT SETNAME, GET, EXEC. Each GET must return the value or an error.
Control: the block has no CLIENT SETNAME.
"""

import random
import time

from regression.scenario import IS_CONTROL, Connection, run_main
from regression.migration.sources import Scenario, call_pipelined

KEY_COUNT = 500_000


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        source.call("DEBUG", "POPULATE", KEY_COUNT)
        live_import = scenario.start_import(source)
        live_import.wait_until_following()
        reader, replies = Connection(scenario.list_primaries()[0]), []
        prefix = [("MULTI",)] if IS_CONTROL else [("MULTI",), ("CLIENT", "SETNAME", "reader")]
        source.call("SWAPDB", 1, 2)
        deadline = time.monotonic() + 30
        while live_import.read_log().count(": loaded") < 2 and time.monotonic() < deadline:
            read = ("GET", f"key:{random.randrange(KEY_COUNT)}")
            replies.append(call_pipelined(reader, [*prefix, read, ("EXEC",)])[-1][-1])
        return (
            None not in replies,
            f"expected a value or an error; {replies.count(None)} of {len(replies)} reads got nil",
        )


run_main(main)
