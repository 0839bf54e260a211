"""Keys that the source moves between its shards vanish from KeelKV, and `detach` keeps that copy
without a refusal.

1. The import has copied 20,000 keys of a Valkey cluster with two shards. No client writes.
2. `valkey-cli --cluster reshard` moves 8,000 slots. After 2,000 of them, the source is lost.
3. `migration detach` must refuse, or keep all 20,000 keys. Control: the source is lost without a
   resharding.
"""

import subprocess

from regression.scenario import IS_CONTROL, Connection, run_main, wait_until
from regression.migration.sources import VALKEY_CLI, Scenario, call_pipelined


KEY_COUNT = 20_000


def main():
    with Scenario() as scenario:
        first, second = scenario.start_source_cluster(2)[0]
        for node in (first, second):
            # Each node redirects the keys of the other.
            call_pipelined(
                Connection(node.address),
                [("SET", f"key:{index}", "v") for index in range(KEY_COUNT)],
            )
        live_import = scenario.start_import(first)
        live_import.wait_until_following()
        if not IS_CONTROL:
            reshard = subprocess.Popen(
                [
                    VALKEY_CLI,
                    "--cluster",
                    "reshard",
                    first.address,
                    "--cluster-from",
                    first.call("CLUSTER", "MYID"),
                    "--cluster-to",
                    second.call("CLUSTER", "MYID"),
                    "--cluster-slots",
                    "8000",
                    "--cluster-yes",
                ],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            scenario.callback(reshard.kill)
            wait_until(
                lambda: first.call("CLUSTER", "SLOTS")[0][1] in range(2000, 8000),
                120,
                "2,000 moved slots",
            )
        first.kill_process()
        second.kill_process()
        scenario.run_migration("status")
        detach = scenario.run_migration("detach")
        print(live_import.read_log())
        key_count = scenario.count_keys()
        return (
            detach.returncode != 0 or key_count == KEY_COUNT,
            (
                f"expected a refusal or {KEY_COUNT} keys; detach exited with {detach.returncode},"
                f" and KeelKV has {key_count}"
            ),
        )


run_main(main)
