"""A write after a forced recovery survives if the recovered map has a move that has since finished.

1. Start three shards. Shard 0 shares its log nodes with the system shard. Reshard to four, and stop
   log-c1 during the first move (the trigger). The new shard is on the other log nodes.
2. Kill the data nodes, wipe log-a1 and log-b1, start everything, and force the recovery.
3. For 6 s, write keys of slot 5061, which is part of that move.
4. Expected: every key whose SET got OK reads back.
"""

import itertools
import time
from pathlib import Path

from regression.log.log_faults import DATA_NODES, LOG_NODES, LogCluster
from regression.scenario import IS_CONTROL, ErrorReply, Router, SetupError, run_main, wait_until


def has_started_move(cluster):
    paths = (Path(cluster.directory) / "output").glob("data-*.log")
    return any("slots from shard 0 to shard 3" in path.read_text() for path in paths)


def main():
    with LogCluster(3, "--log-nodes", 2) as cluster:
        wait_until(
            lambda: not isinstance(cluster.call("KEELKV", "RESHARD", 4), ErrorReply),
            60,
            "the start of the resharding",
        )
        # The first move into a new shard takes at least 0.5 s.
        wait_until(lambda: has_started_move(cluster), 20, "the first move")
        time.sleep(0.05)
        if not IS_CONTROL:
            cluster.run_local("kill", "log-c1")
        cluster.run_cluster("reshard", "--shards", 4)
        if set(cluster.get_member_names(3)) & set(LOG_NODES):
            raise SetupError(f"shard 3 is on {cluster.get_member_names(3)}")
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("wipe", "log-a1", "log-b1")
        cluster.run_local("start", *LOG_NODES, *DATA_NODES)
        if (result := cluster.force_recovery()) is None or result.returncode:
            raise SetupError("the forced recovery failed")
        keys, deadline = [], time.monotonic() + 6
        for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
            # A connection to the target would stay there. The seeds are ports of the source.
            router = Router(cluster.seeds)
            if router.call("SET", f"{{bar}}:{index}", "value", deadline_s=0.05) == "OK":
                keys.append(f"{{bar}}:{index}")
        time.sleep(3)
        missing_count = cluster.count_missing_keys(keys)
        return (
            missing_count == 0,
            f"expected 0 of {len(keys)} acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
