"""A numeric SORT ... STORE of an empty string does not stop a migration.

1. The import follows Debian's Redis 7.0.
2. SORT ... GET of a missing key stores an empty string, and a second SORT ... STORE sorts that list
   as numbers.
3. The import must keep running, with or without a reload, and KeelKV must get the result. Control:
   the key exists.
"""

from regression.scenario import EXECUTABLE, IS_CONTROL, SetupError, poll_until, run_main
from regression.migration.sources import Scenario


def main():
    with Scenario() as scenario:
        source = scenario.start_server(
            executable=EXECUTABLE.parents[1] / "tests/harness/debian-redis-server"
        )
        if not source.get_info()["redis_version"].startswith("7."):
            raise SetupError("Debian's redis-server is not version 7")
        live_import = scenario.start_import(source)
        live_import.wait_until_following()
        source.call("RPUSH", "{p}ids", 1, 2)
        source.call("MSET", "{p}score:1", 5, *(["{p}score:2", 3] if IS_CONTROL else []))
        source.call("SORT", "{p}ids", "GET", "{p}score:*", "STORE", "{p}scores")
        source.call("SORT", "{p}scores", "STORE", "{p}sorted")
        expected = source.call("LRANGE", "{p}sorted", 0, -1)
        poll_until(
            lambda: not live_import.is_running()
            or scenario.target.call("EXISTS", "{p}sorted") == 1,
            30,
        )
        actual = scenario.target.call("LRANGE", "{p}sorted", 0, -1)
        return (
            actual == expected,
            f"expected {expected}, got {actual}; {live_import.get_last_event()[:200]}",
        )


run_main(main)
