"""A live migration reproduces SORT ... STORE that reads an expired hash field of Valkey.

1. A hash field expires. The source has its default configuration, so it deletes the field within
   about 100 ms. The control waits for that.
2. SORT reads the field with GET, and stores an empty string for it.
3. After a successful cutover, KeelKV must have the list that the source has.
"""

import time

from regression.migration.sources import Scenario
from regression.scenario import IS_CONTROL, Connection, SetupError, run_main

ROUND_COUNT = 10


def main():
    with Scenario() as scenario:
        source, target = scenario.start_server(), scenario.target
        scenario.start_import(source).wait_until_following()
        connection = Connection(source.address)
        connection.call("RPUSH", "{1}ids", "a")
        keys = [f"{{1}}result:{index}" for index in range(ROUND_COUNT)]
        for key in keys:
            connection.call("HSET", "{1}item:a", "gold", 100, "boost", 7)
            connection.call("HPEXPIRE", "{1}item:a", 20, "FIELDS", 1, "boost")
            time.sleep(0.5 if IS_CONTROL else 0.025)
            connection.call(
                "SORT", "{1}ids", "BY", "nosort", "GET", "{1}item:*->boost", "STORE", key
            )
        if scenario.run_migration("cutover", source).returncode:
            raise SetupError("the cutover failed")
        expected, actual = (
            [server.call("LRANGE", key, 0, -1)[0] for key in keys] for server in (source, target)
        )
        return actual == expected, f"expected the source's elements {expected}; got {actual}"


run_main(main)
