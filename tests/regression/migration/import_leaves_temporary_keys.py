"""A file import exits with 0 and leaves partial values under temporary names, although it was not
killed.

1. A file has 16 lists of 10 MB. `keelkv import` starts.
2. Once a key exists, CLIENT PAUSE delays the shard's writes for 17 s, which exceeds the import's
   reply timeout.
3. After exit status 0, the cluster must have exactly the 16 keys. Control: no pause.
"""

import subprocess
import time

from regression.scenario import EXECUTABLE, IS_CONTROL, run_main, wait_until
from regression.migration.sources import Scenario, call_once


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        for index in range(16):
            source.call(
                "EVAL",
                "for i = 1, 20000 do redis.call('RPUSH', KEYS[1], i .. string.rep('x', 500)) end",
                1,
                f"list:{index}",
            )
        source.call("CONFIG", "SET", "rdbcompression", "no")
        source.call("SAVE")
        primary = scenario.list_primaries()[0]
        process = subprocess.Popen(
            [
                EXECUTABLE,
                "import",
                "--address",
                scenario.cluster.address,
                source.directory / "dump.rdb",
            ]
        )
        wait_until(lambda: call_once(primary, "DBSIZE") > 0, 60, "the first key")
        if not IS_CONTROL:
            call_once(primary, "CLIENT", "PAUSE", 17_000, "WRITE")
        exit_code = process.wait(120)
        time.sleep(2)
        other_keys = [
            key for key in scenario.target.call("KEYS", "*") if not key.startswith("list:")
        ]
        return (
            exit_code != 0 or not other_keys,
            (
                f"expected no other keys; exit status {exit_code}, and {len(other_keys)} others,"
                f" such as {other_keys[:1]}"
            ),
        )


run_main(main)
