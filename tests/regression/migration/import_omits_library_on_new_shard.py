"""A file import exits with 0, but a shard that was added meanwhile lacks the function library.

1. A file has one function library and 300,000 keys. `keelkv import` starts on a cluster with one
   shard.
2. After the first key has arrived, the import is suspended while `cluster reshard --shards 2` runs.
3. The keys share a hash tag whose slot does not move, so the import sees no MOVED.
4. After exit status 0, FCALL must work on both shards. Control: the resharding precedes the import.
"""

import signal
import subprocess

from regression.scenario import EXECUTABLE, IS_CONTROL, run_keelkv, run_main, wait_until
from regression.migration.sources import LIBRARY, Scenario, call_once


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        source.call("FUNCTION", "LOAD", LIBRARY % 1)
        source.call("DEBUG", "POPULATE", 300_000, "{b}key")
        source.call("SAVE")
        reshard = ["cluster", "reshard", "--address", scenario.cluster.address, "--shards", 2]
        if IS_CONTROL:
            run_keelkv(*reshard)
        process = subprocess.Popen(
            [
                EXECUTABLE,
                "import",
                "--address",
                scenario.cluster.address,
                source.directory / "dump.rdb",
            ]
        )
        wait_until(lambda: scenario.count_keys() > 0, 30, "the first key")
        process.send_signal(signal.SIGSTOP)
        run_keelkv(*reshard)
        process.send_signal(signal.SIGCONT)
        exit_code = process.wait(120)
        replies = [
            call_once(address, "FCALL", "version", 0) for address in scenario.list_primaries()
        ]
        return (
            exit_code != 0 or replies == [1, 1],
            f"expected FCALL to return [1, 1]; exit status {exit_code}, got {replies}",
        )


run_main(main)
