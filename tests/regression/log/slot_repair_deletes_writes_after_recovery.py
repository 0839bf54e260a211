"""A write that is acknowledged after a forced recovery must survive the repair of slot ownership.

1. Start three shards on two log nodes for each site. Shard 2 shares its log nodes with the system
   shard, and shard 1 does not. Stop one of them, and reshard to two (the trigger).
2. Kill the data nodes, wipe the other two members, start everything, and force the recovery while
   clients write new keys.
3. Expected: every key whose SET got OK after the recovery reads back.
"""

import itertools
import threading
import time

from regression.scenario import IS_CONTROL, Router, SetupError, run_main
from regression.log.log_faults import DATA_NODES, LogCluster


def main():
    with LogCluster(3, "--log-nodes", 2) as cluster:
        members = [member["node"] for member in cluster.get_status()["cluster"]["log_members"]]
        cluster.write_keys("old", 60)
        cluster.wait_until_replicated()
        cluster.run_local("kill", members[2])
        time.sleep(2)
        if not IS_CONTROL:
            cluster.run_cluster("reshard", "--shards", 2)
        cluster.write_keys("left-out", 60)
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("wipe", *members[:2])
        cluster.run_local("start", *members, *DATA_NODES)

        keys, stop_event = [], threading.Event()

        def write_keys(writer_index):
            router = Router(cluster.seeds)
            for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
                key = f"new:{writer_index}:{index}"
                if router.call("SET", key, "value", deadline_s=0.2) == "OK":
                    keys.append(key)
                time.sleep(0.05)

        writers = [threading.Thread(target=write_keys, args=(index,)) for index in range(12)]
        for writer in writers:
            writer.start()
        try:
            if (result := cluster.force_recovery()) is None or result.returncode:
                raise SetupError("the forced recovery failed")
            time.sleep(4)
        finally:
            stop_event.set()
            for writer in writers:
                writer.join()
        time.sleep(4)
        missing_count = cluster.count_missing_keys(keys)
        return (
            missing_count == 0,
            f"expected 0 of {len(keys)} acknowledged keys to be missing, got {missing_count}",
        )


run_main(main)
