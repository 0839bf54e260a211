"""No copy shows a key after its deadline, and a whole restore omits expired keys.

1. A session with a lifetime of 12 s is archived, and a whole restore loads it before its deadline.
2. The restore ends after that deadline. A proxy delays the tool, as a large archive would.
3. A client reads the session while the tool unlocks the slots. It must get nil or an error.
Control: the restore ends before the deadline.
"""

import time

from regression.scenario import (
    EXECUTABLE,
    IS_CONTROL,
    Cluster,
    SetupError,
    poll_until,
    run_main,
    wait_until,
)
from regression.support.operator_helpers import (
    CLUSTER_ENDPOINT,
    HoldingProxy,
    call_checked,
    call_once,
    get_archive_options,
    make_keys,
    run_backup_once,
    start_process,
)

LIFETIME_MS = 12_000
MARGIN_S = 2


def main():
    [key] = make_keys(range(100), 1, "session")
    with Cluster(1, "--workers", 1) as cluster:
        call_checked(CLUSTER_ENDPOINT, "SET", key, "logged-in", "PX", LIFETIME_MS)
        deadline = call_checked(CLUSTER_ENDPOINT, "PEXPIRETIME", key) / 1000
        run_backup_once(cluster)
        proxy = HoldingProxy("END", () if IS_CONTROL else (1, 8000))
        with start_process(
            EXECUTABLE,
            "restore",
            *get_archive_options(cluster),
            "--replace",
            "--address",
            proxy.address,
        ) as restore:
            wait_until(
                lambda: proxy.is_holding or restore.poll() is not None, 60, "the end of the load"
            )
            if time.time() > deadline:
                raise SetupError(f"the load took longer than the lifetime of {LIFETIME_MS} ms")
            time.sleep(deadline + MARGIN_S - time.time())
            proxy.release()
            wait_until(lambda: proxy.is_holding or restore.poll() is not None, 60, "the unlocking")
            is_visible = poll_until(
                lambda: call_once(CLUSTER_ENDPOINT, "GET", key) == "logged-in", 3
            )
            late_s = time.time() - deadline
            proxy.release()
            if restore.wait(60) != 0:
                raise SetupError(f"the restore exited with status {restore.returncode}")
    actual = (
        f"got its value {late_s:.1f} s after the deadline" if is_visible else "never got its value"
    )
    return not is_visible, f"expected nil or an error for the expired session; GET {actual}"


run_main(main)
