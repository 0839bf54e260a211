"""A hash keeps its own deadline in a live migration after HDEL names an expired and a live field.

1. On Valkey, a hash has a deadline, and one of its two fields expires. In the control, it does not.
2. HDEL names both. Valkey keeps the expired one, and so the key, but replicates both deletions.
3. The hash gets a new field. After the cutover, KeelKV must have the same deadline for each key.
4. The same with a RENAME before step 3 must not end the import.
"""

import time

from regression.migration.sources import Scenario
from regression.scenario import IS_CONTROL, Connection, SetupError, run_main

KEYS = [f"{{session}}{index}" for index in range(10)]


def count_different_deadlines(renames):
    with Scenario() as scenario:
        source = scenario.start_server()
        scenario.start_import(source).wait_until_following()
        connection = Connection(source.address, 30)
        for key in KEYS:
            first_key = f"{key}:first" if renames else key
            connection.call("HSET", first_key, "live", 1)
            lifetime_ms = 600_000 if IS_CONTROL else 2
            connection.call("HSETEX", first_key, "PX", lifetime_ms, "FIELDS", 1, "short", 1)
            connection.call("PEXPIRE", first_key, 900_000)
            time.sleep(0.005)
            connection.call("HDEL", first_key, "short", "live")
            if renames:
                connection.call("RENAME", first_key, key)
            connection.call("HSET", key, "new", 1)
        if scenario.run_migration("cutover", source).returncode:
            raise SetupError("the cutover failed")
        return sum(
            scenario.target.call("PEXPIRETIME", key) != source.call("PEXPIRETIME", key)
            for key in KEYS
        )


def main():
    counts = [count_different_deadlines(renames) for renames in (False, True)]
    return counts == [0, 0], f"expected equal deadlines; {counts} differ without and with RENAME"


run_main(main)
