"""On an endpoint that reaches no primary, SCRIPT EXISTS replies only after twice the stated time.

1. `write_timeout` is 4 s, so each reply is due within 4.3 s. The cluster has three shards.
2. The endpoint's site is isolated, and its client sends SCRIPT EXISTS. The control sends DBSIZE.
3. Any reply must arrive within that time, with 2 s of tolerance.
"""

import time

from regression.support.endpoint_helpers import CLUSTER_OPTIONS, call_checked, get_endpoint
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main

KNOWN_ISSUE = "script exists waits for two timeouts"
IS_SOAK = True
WRITE_TIMEOUT_S = 4
STATED_TIME_S = WRITE_TIMEOUT_S + 0.3
TOLERANCE_S = 2


def main():
    with Cluster(
        3, *CLUSTER_OPTIONS, "--set", f"server.write_timeout={WRITE_TIMEOUT_S}s"
    ) as cluster:
        connection = Connection(get_endpoint(cluster, "b"), 30)
        sha = call_checked(connection, "SCRIPT", "LOAD", "return 1")
        cluster.run_local("isolate", "b")
        time.sleep(0.5)  # The leases of the site's primaries end.
        start_time = time.monotonic()
        reply = (
            connection.call("DBSIZE") if IS_CONTROL else connection.call("SCRIPT", "EXISTS", sha)
        )
        duration_s = time.monotonic() - start_time
    return (
        duration_s < STATED_TIME_S + TOLERANCE_S,
        f"expected a reply within {STATED_TIME_S} s; got {reply!r} after {duration_s:.1f} s",
    )


run_main(main)
