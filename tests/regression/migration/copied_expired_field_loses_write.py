"""A live migration keeps an increment of a hash field that had expired before its hash was copied.

1. On Valkey, a field expires. Before the source reclaims it, the hash is copied with COPY.
2. HINCRBY creates that field in the copy, without a deadline.
3. After a successful cutover, KeelKV must have the field.
In the control, the field has no deadline.
"""

import time

from regression.migration.sources import Scenario
from regression.scenario import IS_CONTROL, run_main, wait_until


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        scenario.start_import(source).wait_until_following()
        source.call("DEBUG", "SET-ACTIVE-EXPIRE", 0)
        source.call("HSET", "{1}items", "gold", 100, "boost", 7)
        if not IS_CONTROL:
            source.call("HPEXPIRE", "{1}items", 100, "FIELDS", 1, "boost")
        time.sleep(0.2)
        source.call("MULTI")
        source.call("COPY", "{1}items", "{1}copy")
        source.call("HINCRBY", "{1}copy", "boost", 1)
        source.call("EXEC")
        source.call("DEBUG", "SET-ACTIVE-EXPIRE", 1)
        wait_until(lambda: scenario.target.call("EXISTS", "{1}copy") == 1, 60, "the copy")
        wait_until(lambda: scenario.run_migration("cutover", source).returncode == 0, 60, "cutover")
        expected = source.call("HGET", "{1}copy", "boost")
        actual = scenario.target.call("HGET", "{1}copy", "boost")
    return actual == expected, f"expected the source's value {expected!r}; got {actual!r}"


run_main(main)
