"""As in Valkey, a blocked XREAD with the ID `+` returns only the last entry of its stream.

1. XREAD BLOCK waits for the ID `+` of a missing stream. In the control, it is sent afterwards.
2. One transaction adds two entries.
"""

from regression.scenario import IS_CONTROL, Connection, run_main, wait_until
from regression.support.cluster_helpers import SmallCluster, call_checked

KNOWN_ISSUE = "XREAD resolves the ID + when it blocks, so that a resend skips no entry"
READ = ("XREAD", "BLOCK", 0, "STREAMS", "stream", "+")


def main():
    with SmallCluster(1) as cluster:
        reader, writer = (Connection(cluster.get_primary()["address"], 60) for _ in range(2))
        if not IS_CONTROL:
            reader.send(*READ)
            wait_until(lambda: "blocked_clients:1" in writer.call("INFO"), 60, "a blocked read")
        call_checked(writer, "MULTI")
        for entry_id in ("1-1", "1-2"):
            call_checked(writer, "XADD", "stream", entry_id, "field", "value")
        call_checked(writer, "EXEC")
        reply = reader.call(*READ) if IS_CONTROL else reader.receive()
    ids = [entry[0] for entry in reply[0][1]]
    return ids == ["1-2"], f"expected the entry 1-2, got {ids}"


run_main(main)
