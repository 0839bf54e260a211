"""Overload through endpoints ends most writes as UNCERTAIN, instead of refusing them unexecuted.

1. One shard has default settings and 8 workers on each node. No fault occurs.
2. For 15 s, 1,500 clients of the three cluster endpoints keep 20 calls of a script of about 0.2 ms
   in flight. The control sends the same load to the primary's direct address.
3. Each call must succeed or be refused. At most 5% of the replies may be UNCERTAIN.
"""

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main
from regression.support.load_helpers import (
    SUCCESS,
    ClientPool,
    call_checked,
    encode_request,
    get_cluster_endpoints,
    raise_file_limit,
)

KNOWN_ISSUE = "endpoint overload ends writes as uncertain"
IS_RACE_DEPENDENT = True
IS_SOAK = True
CLIENT_COUNT = 1500
PIPELINE_DEPTH = 20
MAX_UNCERTAIN_FRACTION = 0.05
SCRIPT = (
    "local sum = 0 for number = 1, 40000 do sum = sum + number end return redis.call('INCR',"
    " KEYS[1])"
)


def main():
    raise_file_limit()
    with Cluster(1, "--workers", 8) as cluster:
        cluster.wait_until_healthy()
        endpoints = get_cluster_endpoints(cluster)
        digest = call_checked(Connection(endpoints[0], 30), "SCRIPT", "LOAD", SCRIPT)
        request = encode_request("EVALSHA", digest, 1, "counter")
        addresses = [cluster.get_primary()["address"]] if IS_CONTROL else endpoints
        pool = ClientPool()
        pool.start_clients(
            [
                client
                for address in addresses
                for client in pool.add_clients(
                    address,
                    "calls",
                    CLIENT_COUNT // len(addresses),
                    lambda: request,
                    PIPELINE_DEPTH,
                )
            ]
        )
        pool.run_clients(15)
        outcomes = pool.outcomes["calls"]
        if not outcomes[SUCCESS]:
            raise SetupError(f"no call succeeded: {dict(outcomes)}")
        fraction = outcomes["UNCERTAIN"] / outcomes.total()
        return (
            fraction <= MAX_UNCERTAIN_FRACTION,
            (
                f"expected at most {MAX_UNCERTAIN_FRACTION:.0%} UNCERTAIN replies, got"
                f" {fraction:.0%}: {dict(outcomes)}"
            ),
        )


run_main(main)
