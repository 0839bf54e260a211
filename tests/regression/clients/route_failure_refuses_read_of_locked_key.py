"""A failed route between two sites causes no error on a site address.

The route from the primary's site a to site b fails. A client of site b sends a small ZSCORE, whose
reply is lost. Another client starts a ZUNIONSTORE into that key, and the first sends INCR on the
same connection. ZSCORE gets CLUSTERDOWN, and INCR succeeds. The control leaves the ZUNIONSTORE out.
"""

import time

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main

MEMBER_COUNT = 200_000
BATCH_SIZE = 10_000
SOURCE_COUNT = 20


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        site_address = next(
            site["client_addresses"][0]
            for site in cluster.get_status()["sites"]
            if site["name"] == "b"
        )
        writer, client = Connection(cluster.get_primary()["address"], 60), Connection(
            site_address, 60
        )
        for first_index in range(0, MEMBER_COUNT, BATCH_SIZE):
            pairs = [
                part
                for index in range(first_index, first_index + BATCH_SIZE)
                for part in (index, f"m{index}")
            ]
            if (reply := writer.call("ZADD", "{season}scores", *pairs)) != BATCH_SIZE:
                raise SetupError(f"ZADD returned {reply!r}")
        if (
            client.call("ZADD", "{season}board", 0, "m0") != 1
            or cluster.get_primary()["node"] != "data-a1"
        ):
            raise SetupError("ZADD failed, or data-a1 is not the primary")
        cluster.run_local("isolate", "b", "--from", "a", "--direction", "inbound")
        client.send("ZSCORE", "{season}board", "m0")
        time.sleep(0.05)
        if not IS_CONTROL:
            writer.send(
                "ZUNIONSTORE", "{season}board", SOURCE_COUNT, *["{season}scores"] * SOURCE_COUNT
            )
        time.sleep(0.05)
        client.send("INCR", "{season}counter")
        replies = [client.receive(), client.receive()]
        return replies == ["0", 1], f"expected ['0', 1] from ZSCORE and INCR; got {replies}"


run_main(main)
