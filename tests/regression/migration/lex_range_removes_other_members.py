"""ZREMRANGEBYLEX on members with different scores removes other members on KeelKV, without a
reload.

1. The import follows a standalone source with a sorted set of five names that have different
   scores.
2. The source executes ZREMRANGEBYLEX, whose result for such a set only the source knows.
3. After a cutover with exit status 0, KeelKV must have the source's members. Control: all scores
   are equal.
"""

from regression.scenario import IS_CONTROL, run_main
from regression.migration.sources import Scenario


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        for score, name in enumerate(["carol", "zoe", "bob", "alice", "yuri"]):
            source.call("ZADD", "names", 0 if IS_CONTROL else score, name)
        scenario.start_import(source).wait_until_following()
        removed_count = source.call("ZREMRANGEBYLEX", "names", "[bob", "[yuri")
        if scenario.run_migration("cutover", source).returncode != 0:
            return True, "the cutover refused"
        expected, actual = (
            side.call("ZRANGE", "names", 0, -1) for side in (source, scenario.target)
        )
        return (
            actual == expected,
            f"the source removed {removed_count} members; expected {expected}, got {actual}",
        )


run_main(main)
