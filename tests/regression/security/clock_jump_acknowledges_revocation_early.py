"""A revocation holds on every node once it is acknowledged, also if one machine's clock jumps.

1. The user `game` connects to data-c1. Site c is cut off.
2. Delete the user through data-a1. While that waits for the end of data-c1's lease, the
   elapsed-time clock of data-a1 jumps 12 s ahead. The control leaves the jump out.
3. After the acknowledgement, data-c1 must refuse the user.
"""

from regression.support.cluster_helpers import (
    SEED_ADDRESSES,
    Clocks,
    SmallCluster,
    call_checked,
)
from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main, wait_until


def main():
    with Clocks() as clocks, SmallCluster(1, "log.lease_duration=1s") as cluster:
        administrator, observer = (Connection(SEED_ADDRESSES[0], 60) for _ in range(2))
        call_checked(administrator, "ACL", "SETUSER", "game", "on", ">revoked", "&*", "+@all")
        connection = Connection(SEED_ADDRESSES[2], 30)
        call_checked(connection, "AUTH", "game", "revoked")
        cluster.run_local("isolate", "c")
        wait_until(lambda: observer.call("CONFIG", "SET", "timeout", 0) == "OK", 30, "a controller")
        administrator.send("ACL", "DELUSER", "game")
        wait_until(lambda: observer.call("ACL", "USERS") == ["default"], 30, "the deletion")
        # This round trip lets the controller's reply to the deletion reach data-a1.
        observer.call("CONFIG", "SET", "timeout", 0)
        if not IS_CONTROL:
            clocks.get_clocks("data-a1").elapsed.shift_by(12)
        if isinstance(reply := administrator.receive(), ErrorReply):
            return reply.startswith("UNCERTAIN"), f"ACL DELUSER got {reply}"
        reply = connection.call("PUBLISH", "channel", 1)
    return isinstance(reply, ErrorReply), f"expected a refusal; PUBLISH got {reply!r}"


run_main(main)
