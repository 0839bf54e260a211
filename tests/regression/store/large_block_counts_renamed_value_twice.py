"""A large write that adds no data makes no other client's write fail.

1. A node with a max_memory of 256 MiB holds a string of 128 MiB.
2. One client sends blocks with a BITCOUNT of the string, which makes each a large command, and a
   RENAME of it. The control omits the RENAME.
3. Another client's SET must never get OOM.
"""

from regression.support.cluster_helpers import SmallCluster
from regression.scenario import IS_CONTROL, Connection, SetupError, run_main
from regression.store.store_helpers import LatencyProbe, call_checked, call_pipeline

SETTINGS = ("data_nodes.max_memory=256MiB", "log.lease_duration=2s", "server.write_timeout=10s")


def main():
    with SmallCluster(1, *SETTINGS, site_delay_ms=20) as cluster:
        address = cluster.get_primary()["address"]
        connection = Connection(address, 60)
        call_checked(connection, "SETRANGE", "{t}0", 128 * 2**20 - 1, "x")
        probes = [LatencyProbe(Connection(address, 60), "SET", "probe", 1) for _ in range(4)]
        for index in range(20):
            key = "{t}0" if IS_CONTROL else f"{{t}}{index}"
            renames = [] if IS_CONTROL else [("RENAME", key, f"{{t}}{index + 1}")]
            reply = call_pipeline(connection, [("MULTI",), ("BITCOUNT", key), *renames, ("EXEC",)])
            if not isinstance(reply[-1], list):
                break
        for probe in probes:
            probe.stop()
    replies = [*(error for probe in probes for error in probe.errors), reply[-1]]
    refusal_count = sum(str(reply).startswith("OOM") for reply in replies)
    if refusal_count == 0 and not isinstance(reply[-1], list):
        raise SetupError(f"the block failed: {reply}")
    return refusal_count == 0, f"expected no OOM; {refusal_count} writes got it"


run_main(main)
