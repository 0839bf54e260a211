"""An acknowledged write survives a crash, every replica catches up, and any value can be restored.

1. CONFIG SET proto-max-bulk-len to 8 GiB, and send a SETBIT whose byte offset is just above 4 GiB.
2. If that is acknowledged, DEL the key. Then SET an ordinary key.
3. Kill the primary's node and start it again.
4. The ordinary key must be readable within 45 s. A refusal in step 1 is fine.
The control's byte offset is 64 MiB. The primary's node needs 4.1 GiB.
"""

import time
from pathlib import Path

from regression.scenario import IS_CONTROL, Cluster, Connection, Router, run_main
from regression.store.store_helpers import call_checked


BYTE_OFFSET = 64 << 20 if IS_CONTROL else (4 << 30) + 1


def main():
    with Cluster(1, "--workers", 2, "--set", "log.lease_duration=2s") as cluster:
        addresses, node = cluster.get_addresses(), cluster.get_primary()["node"]
        primary = Connection(addresses[0], 100)
        primary.call("CONFIG", "SET", "proto-max-bulk-len", 8 << 30)
        time.sleep(1)
        setbit_reply = primary.call("SETBIT", "seen_players", 8 * BYTE_OFFSET, 1)
        primary.call("DEL", "seen_players")
        call_checked(primary, "SET", "result", "won")
        cluster.run_local("kill", node)
        cluster.run_local("start", node)
        value = Router(addresses).call("GET", "result", deadline_s=45)
        log_text = "".join(
            path.read_text(errors="replace")
            for path in Path(cluster.directory, "output").glob("data-*.log")
        )
        return (
            value == "won",
            (
                f"expected 'won' after the restart, got {value!r}; SETBIT replied {setbit_reply!r};"
                f" the nodes logged {log_text.count('rebuilding this copy')} failed rebuilds"
            ),
        )


run_main(main)
