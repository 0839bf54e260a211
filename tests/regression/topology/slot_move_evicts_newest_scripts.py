"""A resharding evicts the newest script of EVAL from every shard, in favour of older ones.

1. Through an endpoint, 500 scripts run with EVAL on each of shards 1 and 2. The control has 100 on
   each.
2. Then one further script runs on shard 0, and the cluster is resharded from 3 shards to 2.
3. EVALSHA of that script, which is the newest of all, must still work.
"""

import hashlib

from regression.scenario import IS_CONTROL, Cluster, Connection, run_keelkv, run_main
from regression.support.router_helpers import call_checked, get_endpoint

KNOWN_ISSUE = "slot move evicts newest scripts"
IS_SOAK = True
OLD_SCRIPT_COUNT = 100 if IS_CONTROL else 500
NEWEST_SCRIPT = "return 'newest'"


def main():
    with Cluster(3, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        endpoint = get_endpoint(cluster, "data-a1")
        client = Connection(endpoint, 30)
        for key in ("c", "a"):  # These are on shards 1 and 2, and "b" is on shard 0.
            for index in range(OLD_SCRIPT_COUNT):
                call_checked(client, "EVAL", f"return '{key}{index}'", 1, key)
        call_checked(client, "EVAL", NEWEST_SCRIPT, 1, "b")
        run_keelkv("cluster", "reshard", "--address", endpoint, "--shards", 2)
        reply = client.call("EVALSHA", hashlib.sha1(NEWEST_SCRIPT.encode()).hexdigest(), 1, "b")
    return reply == "newest", f"expected 'newest' from EVALSHA of the newest script; got {reply!r}"


run_main(main)
