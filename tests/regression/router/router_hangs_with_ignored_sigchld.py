"""A router exits with its program's status.

1. The router's parent ignores SIGCHLD (not with --control), and the router inherits that
   disposition.
2. The program exits with status 3.
3. The router must exit with status 3.
"""

import signal
import subprocess

from regression.scenario import IS_CONTROL, Cluster, poll_until, run_main
from regression.support.router_support import make_router_command, read_line, run_process

KNOWN_ISSUE = "router hangs with ignored sigchld"
IS_SOAK = True
TIMEOUT_S = 15


def main():
    disposition = signal.SIG_DFL if IS_CONTROL else signal.SIG_IGN
    command = make_router_command("--", "sh", "-c", "echo started; exit 3")
    with Cluster(1, "--workers", 1), run_process(
        command,
        stdout=subprocess.PIPE,
        text=True,
        preexec_fn=lambda: signal.signal(signal.SIGCHLD, disposition),
    ) as router:
        read_line(router, "started")
        poll_until(lambda: router.poll() is not None, TIMEOUT_S)
        status = router.poll()
    return (
        status == 3,
        f"expected the router to exit with status 3 within {TIMEOUT_S} s, got {status}",
    )


run_main(main)
