"""An import resumes after a planned failover of its source, also if a deletion was still waiting.

1. The import follows a Valkey cluster with one shard and a replica, and is suspended.
2. A client deletes a key. The control overwrites it. The source then fails over.
3. The import continues. It must apply that write and a later one without a second snapshot.
"""

import signal

from regression.migration.sources import Scenario
from regression.scenario import IS_CONTROL, run_main, wait_until


def main():
    with Scenario() as scenario:
        (primary,), ((replica,),) = scenario.start_source_cluster(1, replica_count=1)
        live_import = scenario.start_import(primary)
        live_import.wait_until_following()
        primary.call("SET", "key", "old")
        wait_until(lambda: scenario.target.call("GET", "key") == "old", 60, "the first write")
        wait_until(lambda: " slave " in primary.call("CLUSTER", "NODES"), 30, "the replica's role")
        live_import.process.send_signal(signal.SIGSTOP)
        primary.call(*(("SET", "key", "new") if IS_CONTROL else ("DEL", "key")))
        replica.call("CLUSTER", "FAILOVER")
        primary.wait_until_replicating()
        replica.call("SET", "later", 1)
        live_import.process.send_signal(signal.SIGCONT)
        wait_until(lambda: scenario.target.call("GET", "later") == "1", 60, "the later write")
        value = scenario.target.call("GET", "key")
        snapshot_count = live_import.read_log().count("receiving a snapshot")
        return (
            snapshot_count == 1 and value == ("new" if IS_CONTROL else None),
            f"expected 1 snapshot; got {snapshot_count}, and the value {value}",
        )


run_main(main)
