"""A whole restore fails if a large key expires while its pieces are being loaded.

1. A list of 16 MB with a lifetime of 15 s, and a key without one, are archived.
2. `restore --replace` loads the list in pieces before its deadline. A proxy delays the final RENAME
   until the deadline has passed, as a longer load would.
3. The restore must omit the list and succeed, and the cluster must accept writes again.
Control: the RENAME is not delayed.
"""

import random
import subprocess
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

LIFETIME_MS = 15_000
MARGIN_S = 1


def main():
    with Cluster(1, "--workers", 1) as cluster:
        for _ in range(40):
            elements = [random.randbytes(2000) for _ in range(200)]
            call_checked(CLUSTER_ENDPOINT, "RPUSH", "large", *elements)
        call_checked(CLUSTER_ENDPOINT, "SET", "result", "won")
        call_checked(CLUSTER_ENDPOINT, "PEXPIRE", "large", LIFETIME_MS)
        deadline = call_checked(CLUSTER_ENDPOINT, "PEXPIRETIME", "large") / 1000
        run_backup_once(cluster)
        proxy = HoldingProxy("RENAME", () if IS_CONTROL else (1,))
        with start_process(
            EXECUTABLE,
            "restore",
            *get_archive_options(cluster),
            "--replace",
            "--address",
            proxy.address,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        ) as restore:
            if not IS_CONTROL:
                wait_until(lambda: proxy.is_holding or restore.poll() is not None, 60, "the RENAME")
                if not proxy.is_holding or time.time() > deadline:
                    raise SetupError(f"no RENAME arrived within the lifetime of {LIFETIME_MS} ms")
                time.sleep(deadline + MARGIN_S - time.time())
                proxy.release()
            output = restore.communicate(timeout=60)[0]
        replies = [
            call_once(CLUSTER_ENDPOINT, "GET", "result"),
            call_once(CLUSTER_ENDPOINT, "SET", "later", 1),
        ]
    return (
        restore.returncode == 0 and replies == ["won", "OK"],
        f"expected status 0 and ['won', 'OK']; got {restore.returncode}, {replies} and"
        f" {output[-300:]!r}",
    )


run_main(main)
