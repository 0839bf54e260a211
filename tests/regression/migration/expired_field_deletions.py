"""Deletes an expired and a live field of hashes on the source of a live migration."""

import time

from harness.resp import encode_command
from regression.migration.sources import Scenario
from regression.scenario import IS_CONTROL, Connection, SetupError

KEYS = [f"{{session}}{index}" for index in range(10)]


def count_different_deadlines(renames=False, write_delay_s=0):
    with Scenario() as scenario:
        source = scenario.start_server()
        scenario.start_import(source).wait_until_following()
        connection = Connection(source.address, 30)
        for index, key in enumerate(KEYS):
            first_key = f"{key}:first" if renames else key
            connection.call("HSET", first_key, "live", 1)
            lifetime_ms = 600_000 if IS_CONTROL else 2
            connection.call("HSETEX", first_key, "PX", lifetime_ms, "FIELDS", 1, "short", 1)
            connection.call("PEXPIRE", first_key, 900_000)
            time.sleep(0.005)
            deletion = ("HGETDEL", first_key, "FIELDS", 2) if index % 2 else ("HDEL", first_key)
            commands = [(*deletion, "short", "live")]
            commands += [("RENAME", first_key, key)] if renames else []
            commands += [("HSET", key, "new", 1)]
            if write_delay_s:
                connection.call(*commands.pop(0))
                time.sleep(write_delay_s)
            connection.socket.sendall(b"".join(encode_command(*command) for command in commands))
            for _ in commands:
                connection.receive()
        if scenario.run_migration("cutover", source).returncode:
            raise SetupError("the cutover failed")
        return sum(
            scenario.target.call("PEXPIRETIME", key) != source.call("PEXPIRETIME", key)
            for key in KEYS
        )
