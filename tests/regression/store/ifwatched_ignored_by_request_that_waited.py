"""IFWATCHED refuses a request whose key has changed, also if the request waited for its turn.

1. Client A watches a key. While a slow script runs, A sends a slow write with
   IFWATCHED. After the script, that request waits for its turn.
2. Still during the script, client B sets the key. In the control, B does that before the script.
3. Expected: B's acknowledged value remains, because A gets CHANGED or ran first.
"""

import time

from regression.scenario import IS_CONTROL, Cluster, Connection, Router, run_main
from regression.store.store_helpers import call_checked

KEY = "{p}:inventory"
SLOW_SCRIPT = "local start = os.clock() while os.clock() - start < 0.8 do end return 1"
WRITE_SCRIPT = "for i = 1, 1e7 do end return redis.call('SET', KEYS[1], 'old')"


def main():
    with Cluster(1, "--workers", 1, "--set", "log.lease_duration=2s") as cluster:
        client_b = Router(cluster.get_addresses(), 30)
        client_a, script_client = (
            Connection(cluster.get_primary()["address"], 30) for _ in range(2)
        )
        write = ("EVAL", WRITE_SCRIPT, 1, KEY)
        outcomes = []
        for _ in range(2):
            call_checked(client_a, "UNWATCH")
            call_checked(client_a, "WATCH", KEY)
            if IS_CONTROL:
                call_checked(client_b, "SET", KEY, "new")
            script_client.send("EVAL", SLOW_SCRIPT, 0)
            time.sleep(0.2)
            client_a.send("IDEMPOTENT", "{p}:token", "NOSTORE", "IFWATCHED", KEY, *write)
            time.sleep(0.2)
            if not IS_CONTROL:
                call_checked(client_b, "SET", KEY, "new")
            script_client.receive()
            outcomes.append((client_a.receive().split()[0], client_b.call("GET", KEY)))
        return (
            all(value == "new" for _, value in outcomes),
            f"expected B's value after each round; got these replies and values: {outcomes}",
        )


run_main(main)
