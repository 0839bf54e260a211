"""A slot move makes its target forget an endpoint's outcomes within 10 s instead of 5 minutes.

1. A client of an endpoint increments one key, about three times a second. No process fails.
2. Between the increments, the key's slot moves back and forth between two shards (not with
   --control).
3. Every increment must succeed. The shard looks for idle origins every 10 s, so the script runs for
   up to 45 s.
The machine must have been up for over 5 minutes.
"""

import time

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_keelkv, run_main

IS_SOAK = True
DURATION_S = 45


def main():
    if time.clock_gettime(time.CLOCK_BOOTTIME) < 300:
        raise SetupError("the machine has been up for less than 300 s")
    with Cluster(2, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        endpoint = cluster.get_status()["sites"][2]["cluster_endpoints"][0]
        client = Connection(endpoint, timeout_s=30)
        slot = client.call("CLUSTER", "KEYSLOT", "counter")
        count, deadline = 0, time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            count += 1
            if (reply := client.call("INCR", "counter")) != count:
                return (
                    False,
                    (
                        f"expected {count} from INCR after {count - 1} slot moves without a fault;"
                        f" got {reply!r}"
                    ),
                )
            if not IS_CONTROL:
                run_keelkv(
                    "cluster",
                    "move-slots",
                    "--address",
                    cluster.address,
                    "--slots",
                    slot,
                    "--to",
                    count % 2,
                )
            time.sleep(0.25)
    return True, f"all {count} increments succeeded"


run_main(main)
