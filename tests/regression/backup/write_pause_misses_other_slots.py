"""IFWATCHED with PAUSE holds back every other client's write to its slot, or a repair can starve.

1. On a direct address, a refused IFWATCHED pauses the writes to a key's slot.
2. Another client writes that key through an endpoint: as a later key of an MSET, or as an
   undeclared key of a script. The cluster has one shard, and then two. The control uses SET.
3. The first client reads the key during its pause. It must not have changed.
"""

import time

from regression.scenario import IS_CONTROL, Connection, HealthyCluster, SetupError, run_main
from regression.support.endpoint_helpers import (
    CLUSTER_OPTIONS,
    call_checked,
    find_tag,
    get_endpoint,
)

PAUSE_S = 0.5
KEY, FIRST_KEY, OTHER_SHARD_KEY = find_tag(200, 299), find_tag(100, 199), find_tag(9000, 9099)
WRITES = {
    "MSET": ("MSET", OTHER_SHARD_KEY, 1, FIRST_KEY, 1, KEY, "new"),
    "MSET with another home": ("MSET", FIRST_KEY, 1, KEY, "new", OTHER_SHARD_KEY, 1),
    "EVAL": ("EVAL", "return redis.call('SET', ARGV[1], 'new')", 1, FIRST_KEY, KEY),
}


def passes_pause(tool, writer, command):
    call_checked(writer, "SET", KEY, "old")
    # Pauses take at most half of a shard's time.
    time.sleep(2 * PAUSE_S)
    end_time = time.monotonic() + PAUSE_S
    options = ("NOSTORE", "IFWATCHED", KEY, "PAUSE", int(PAUSE_S * 1000))
    if not (reply := tool.call("IDEMPOTENT", KEY, *options, "DEL", KEY)).startswith("CHANGED"):
        raise SetupError(f"IFWATCHED returned {reply!r}")
    writer.send(*command)
    has_passed = False
    while not has_passed and time.monotonic() < end_time:
        has_passed = tool.call("GET", KEY) == "new" and time.monotonic() < end_time - PAUSE_S / 5
    writer.receive()
    return has_passed


def main():
    writes = {"SET": ("SET", KEY, "new")} if IS_CONTROL else WRITES
    names = []
    for shard_count in (1, 2):
        with HealthyCluster(shard_count, *CLUSTER_OPTIONS) as cluster:
            tool = Connection(cluster.get_primary()["address"], 30)
            writer = Connection(get_endpoint(cluster, "a"), 30)
            for name, command in writes.items():
                if passes_pause(tool, writer, command):
                    names.append(f"{name} on {shard_count} shards")
    return not names, f"expected no write during the pause; got {names}"


run_main(main)
