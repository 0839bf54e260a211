"""A resharding of a cluster that is at max_memory crashes its data nodes, one after another.

1. A client fills one shard until it gets OOM. The control stops at a quarter of max_memory.
2. The operator adds a shard.
3. The move may wait for memory, but every data node must keep running.
"""

import itertools
import random

from regression.scenario import (
    IS_CONTROL,
    Connection,
    HealthyCluster,
    SetupError,
    poll_until,
    run_keelkv,
    run_main,
)

MAX_MEMORY_BYTES = 128 * 2**20
VALUE_BYTES = 10_000
BATCH_SIZE = 50
TIMEOUTS = ["--set", "log.lease_duration=5s", "--set", "server.write_timeout=20s"]


def fill_shard(connection):
    for first_index in itertools.count(step=BATCH_SIZE):
        if IS_CONTROL and first_index * VALUE_BYTES > MAX_MEMORY_BYTES / 4:
            return
        for index in range(first_index, first_index + BATCH_SIZE):
            connection.send("SET", f"key{index}", random.randbytes(VALUE_BYTES))
        errors = {connection.receive() for _ in range(BATCH_SIZE)} - {"OK"}
        if any(error.startswith("OOM") for error in errors):
            return
        if errors:
            raise SetupError(f"SET returned {errors}")


def main():
    setting = f"data_nodes.max_memory={MAX_MEMORY_BYTES // 2**20}MiB"
    with HealthyCluster(1, "--workers", 2, "--set", setting, *TIMEOUTS) as cluster:
        fill_shard(Connection(cluster.get_primary()["address"], 30))
        options = ("--shards", 2, "--timeout", 5, "--address", cluster.address)
        run_keelkv("cluster", "reshard", *options, check=False)

        def list_stopped_nodes():
            return [node["name"] for node in cluster.get_nodes(role="data") if not node["pid"]]

        stopped_nodes = poll_until(list_stopped_nodes, 3)
        return not stopped_nodes, f"expected no stopped data node; got {stopped_nodes}"


run_main(main)
