"""No copy shows a key after its deadline, also after an interrupted restore.

1. A cluster has a session with a lifetime of 12 s.
2. `restore --replace` is killed after it has locked the slots, and before it has deleted a key.
3. A client reads the session 2 s after its deadline. It must get nil or an error.
Control: the restore is killed before it locks a slot.
"""

import time

from regression.scenario import EXECUTABLE, IS_CONTROL, Cluster, SetupError, run_main, wait_until
from regression.support.operator_helpers import (
    CLUSTER_ENDPOINT,
    HoldingProxy,
    call_checked,
    call_once,
    get_archive_options,
    run_backup_once,
    start_process,
)

LIFETIME_MS = 12_000
MARGIN_S = 2


def main():
    with Cluster(1, "--workers", 1) as cluster:
        call_checked(CLUSTER_ENDPOINT, "SET", "inventory", "sword")
        run_backup_once(cluster)
        call_checked(CLUSTER_ENDPOINT, "SET", "session", "logged-in", "PX", LIFETIME_MS)
        deadline = call_checked(CLUSTER_ENDPOINT, "PEXPIRETIME", "session") / 1000
        proxy = HoldingProxy("BEGIN" if IS_CONTROL else "ACQUIRE", (1,))
        with start_process(
            EXECUTABLE,
            "restore",
            *get_archive_options(cluster),
            "--replace",
            "--address",
            proxy.address,
        ) as restore:
            wait_until(lambda: proxy.is_holding or restore.poll() is not None, 60, "the lock")
        if time.time() > deadline:
            raise SetupError(f"the lock took longer than the lifetime of {LIFETIME_MS} ms")
        time.sleep(deadline + MARGIN_S - time.time())
        reply = call_once(CLUSTER_ENDPOINT, "GET", "session")
    return (
        reply != "logged-in",
        f"expected nil or an error {MARGIN_S} s after the deadline; GET returned {reply!r}",
    )


run_main(main)
