"""A hash keeps its own deadline in a live migration after HSETEX KEEPTTL names an expired field.

1. On Valkey, a hash has a deadline, and its only field expires. In the control, it has not expired.
2. HSETEX KEEPTTL sets that field before Valkey has deleted it. Valkey keeps the key's deadline.
3. After the cutover, KeelKV must have the same deadline for each key.
"""

import time

from regression.migration.sources import Scenario
from regression.scenario import IS_CONTROL, Connection, SetupError, run_main

KEYS = [f"session:{index}" for index in range(20)]


def main():
    with Scenario() as scenario:
        source, replica = scenario.start_server(), scenario.start_server()
        replica.follow_primary(source)
        scenario.start_import(source).wait_until_following()
        connection = Connection(source.address, 30)
        for key in KEYS:
            connection.call("HSETEX", key, "PX", 600_000 if IS_CONTROL else 5, "FIELDS", 1, "a", 1)
            connection.call("PEXPIRE", key, 900_000)
            time.sleep(0.01)
            connection.call("HSETEX", key, "KEEPTTL", "FIELDS", 1, "a", 2)
        if scenario.run_migration("cutover", source).returncode:
            raise SetupError("the cutover failed")

        def count_differences(server):
            return sum(
                server.call("PEXPIRETIME", key) != source.call("PEXPIRETIME", key) for key in KEYS
            )

        print(f"Valkey's own replica differs in {count_differences(replica)} deadlines")
        scenario.run_migration("verify", source)
        count = count_differences(scenario.target)
        return count == 0, f"expected {len(KEYS)} equal deadlines; {count} differ"


run_main(main)
