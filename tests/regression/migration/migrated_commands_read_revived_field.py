"""Commands that follow an HPERSIST of an expired field have the source's result after a cutover.

sort (Valkey): SORT ... GET ...->boost STORE must not store the expired value.
xx (Redis 8): HPEXPIRE XX, which Redis applies to the expired field, must give it the deadline.
In the control, the field has not expired.
"""

import time

from regression.migration.sources import REDIS_8, VALKEY, Scenario, call_pipelined
from regression.scenario import IS_CONTROL, Connection, SetupError, run_main

TAGS = [f"{{{index}}}" for index in range(20)]


def make_commands(case, tag):
    """Returns the writes before the expiry, those after it, and the read that is compared."""
    key = f"{tag}:1"
    boost = ("HSETEX", key, "PX", 600_000 if IS_CONTROL else 5, "FIELDS", 1, "boost", 7)
    gold = ("HSETEX", key, "EX", 600, "FIELDS", 1, "gold", 100)
    persist = ("HPERSIST", key, "FIELDS", 2, "boost", "gold")
    if case == "sort":
        sort = ("SORT", f"{tag}ids", "GET", f"{tag}:*->boost", "STORE", f"{tag}out")
        return (
            [("RPUSH", f"{tag}ids", 1), gold, boost],
            [persist, sort],
            ("LRANGE", f"{tag}out", 0, -1),
        )
    expire = ("HPEXPIRE", key, 700_000, "XX", "FIELDS", 1, "boost")
    return [gold, boost], [persist, expire], ("HPEXPIRETIME", key, "FIELDS", 1, "boost")


def count_differences(case, executable):
    with Scenario() as scenario:
        source = scenario.start_server(executable=executable)
        scenario.start_import(source).wait_until_following()
        connection, reads = Connection(source.address, 30), []
        for tag in TAGS:
            early_writes, late_writes, read = make_commands(case, tag)
            call_pipelined(connection, early_writes)
            time.sleep(0.01)
            call_pipelined(connection, late_writes)
            reads.append(read)
        time.sleep(1.5)
        if scenario.run_migration("cutover", source).returncode:
            raise SetupError("the cutover failed")
        return sum(source.call(*read) != scenario.target.call(*read) for read in reads)


def main():
    counts = [count_differences("sort", VALKEY), count_differences("xx", REDIS_8)]
    return not any(counts), f"expected {len(TAGS)} equal keys in each case; {counts} differ"


run_main(main)
