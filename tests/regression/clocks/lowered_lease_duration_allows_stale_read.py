"""A read from a primary is linearizable. No clock is faulty.

1. A cluster runs with log.lease_duration = 10s. Change it to 300ms in the file. The control keeps
   10s.
2. Do a rolling restart, one node at a time and with a healthy cluster in between. The primary's
   site is last.
3. Just before the second log node's restart, the primary's site is cut off. A successor
   acknowledges `SET key new`.
4. A GET that is then sent to the former primary must not return the old value.
"""

import time

from regression.support.cluster_helpers import (
    SmallCluster,
    call_checked,
    get_site,
    get_site_address,
)
from regression.scenario import IS_CONTROL, Connection, run_main, wait_until


def main():
    with SmallCluster(1, "log.lease_duration=10s") as cluster:
        primary = cluster.get_primary()
        site = get_site(primary["node"])
        first_site, second_site = [name for name in "abc" if name != site]
        call_checked(Connection(primary["address"]), "SET", "key", "old")
        if not IS_CONTROL:
            cluster.replace_in_configuration('"10s"', '"300ms"')
        for node_name in (f"data-{first_site}1", f"log-{first_site}1", f"data-{second_site}1"):
            cluster.restart_node(node_name)
        time.sleep(2)
        cluster.run_local("isolate", site)
        cluster.stop_node(f"log-{second_site}1")
        cluster.run_local("start", f"log-{second_site}1")
        wait_until(
            lambda: Connection(get_site_address(first_site)).call("SET", "key", "new") == "OK",
            40,
            "a successor",
        )
        write_time, stale_duration_s, replies = time.monotonic(), None, []
        while (elapsed_s := time.monotonic() - write_time) < 6:
            replies.append(Connection(primary["address"], 0.3).call("GET", "key"))
            if replies[-1] == "old":
                stale_duration_s = elapsed_s
            time.sleep(0.05)
    if stale_duration_s is None:
        return True, f"none of {len(replies)} reads was stale"
    return (
        False,
        (
            f"expected 'new' or an error; {replies.count('old')} of {len(replies)} reads from the"
            f" former primary returned 'old', the last one {stale_duration_s:.1f} s after the SET"
        ),
    )


run_main(main)
