"""An invalid configuration text of under 4 MiB in KEELKV ADD-NODE gets an error, and stops no node.

1. An operator sends KEELKV ADD-NODE with a text of 2 MB that is one key of a million dotted parts.
   In the control, the key has the same size and no dots.
2. The reply must be an error, and every data node must still run.
"""

import time

from regression.support.limit_helpers import get_data_node_pids, list_exited_nodes
from regression.scenario import IS_CONTROL, NO_REPLY, Cluster, Connection, run_main


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        pids, text = (
            get_data_node_pids(cluster),
            ("a_" if IS_CONTROL else "a.") * 1_000_000 + "a = 1",
        )
        reply = Connection(cluster.get_addresses()[1], 30).call(
            "KEELKV", "ADD-NODE", "data-a2", text
        )
        time.sleep(1)
        exited_nodes = list_exited_nodes(pids)
        return (
            reply is not NO_REPLY and not exited_nodes,
            f"expected an error and no exit; got {reply[:60]!r}; exited: {exited_nodes}",
        )


run_main(main)
