"""The Redis versions that KeelKV imports accept the payloads of its DUMP.

Redis 7.0 gets the payload of a string. The control sends it one of its own.
"""

from harness.paths import REPOSITORY_ROOT
from regression.backup.backup_helpers import call_checked
from regression.migration.sources import Scenario
from regression.scenario import IS_CONTROL, run_main

KNOWN_ISSUE = "DUMP writes RDB version 11, and Redis 7.0 reads up to version 10"

DUMP_AS_BYTES = "return {string.byte(redis.call('DUMP', KEYS[1]), 1, -1)}"


def main():
    with Scenario(1) as scenario:
        redis = scenario.start_server(
            executable=REPOSITORY_ROOT / "tests/harness/debian-redis-server"
        )
        source = redis if IS_CONTROL else scenario.target
        call_checked(source, "SET", "key", "value")
        payload = bytes(call_checked(source, "EVAL", DUMP_AS_BYTES, 1, "key"))
        reply = redis.call("RESTORE", "copy", 0, payload)
        return reply == "OK", f"expected OK from RESTORE; got {reply}"


run_main(main)
