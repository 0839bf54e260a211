"""The program of `keelkv router -- PROGRAM` is killed if the router dies.

1. The router runs as root. Its program changes to another user (not with --control), as `gosu` or
   `setpriv` do.
2. The router gets SIGKILL.
3. The program must end. Otherwise its stock client resends unanswered writes to the next router.
"""

import os
import signal
import subprocess
import sys

from regression.scenario import IS_CONTROL, Cluster, poll_until, run_main
from regression.support.router_support import (
    is_running,
    make_router_command,
    read_line,
    run_process,
)

KNOWN_ISSUE = "program outlives router after setuid"
IS_SOAK = True
PROGRAM = """
import os, sys, time
if sys.argv[1] == "change-user":
    os.setgid(65534)
    os.setuid(65534)
print("pid", os.getpid(), flush=True)
time.sleep(120)
"""
TIMEOUT_S = 10


def main():
    command = make_router_command(
        "--", sys.executable, "-c", PROGRAM, "keep-user" if IS_CONTROL else "change-user"
    )
    with Cluster(1, "--workers", 1), run_process(
        command, stdout=subprocess.PIPE, text=True
    ) as router:
        program_pid = int(read_line(router, "pid").split()[1])
        router.kill()
        has_ended = poll_until(lambda: not is_running(program_pid), TIMEOUT_S) is not None
        if not has_ended:
            os.kill(program_pid, signal.SIGKILL)
    return (
        has_ended,
        (
            f"expected the program to end within {TIMEOUT_S} s of the router's death; has ended:"
            f" {has_ended}"
        ),
    )


run_main(main)
