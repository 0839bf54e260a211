"""A revocation holds on every node once it is acknowledged.

1. Create the user `operator`. Cut site c off (not in the control), and delete the user through site
   a.
2. After the acknowledgement, send `KEELKV AUTH operator PASSWORD` to site c's node.
3. It must be refused, or at least INFO must be refused afterwards.
"""

import time

from regression.support.cluster_helpers import SmallCluster, call_checked, get_site_address
from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main


def main():
    with SmallCluster(1, "log.lease_duration=1s") as cluster:
        administrator = Connection(get_site_address("a"), 30)
        call_checked(administrator, "ACL", "SETUSER", "operator", "on", ">revoked", "~*", "+@all")
        if not IS_CONTROL:
            cluster.run_local("isolate", "c")
        time.sleep(2)
        call_checked(administrator, "ACL", "DELUSER", "operator")
        connection = Connection("127.0.0.1:7600", 20)
        reply = connection.call("KEELKV", "AUTH", "operator", "revoked")
        if reply != "OK":
            return True, f"KEELKV AUTH got {reply[:50]!r}"
        information = connection.call("INFO")
    return (
        isinstance(information, ErrorReply),
        (
            f"expected a refusal; KEELKV AUTH got {reply!r}, and INFO got {len(information)} bytes:"
            f" {information[:20]!r}"
        ),
    )


run_main(main)
