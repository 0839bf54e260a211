"""A router's program gets each signal once. Many programs abort their orderly stop at a second
SIGINT.

1. A router runs on a terminal, with a program that reports each SIGINT.
2. The router is suspended until the program has handled Ctrl-C, because the kernel merges two
   pending signals.
3. The router continues. The program must not get a second SIGINT.
With --control, SIGINT goes only to the router, as from `kill`.
"""

import os
import pty
import select
import signal
import sys
import time

from regression.scenario import IS_CONTROL, Cluster, SetupError, run_main
from regression.support.router_support import make_router_command

KNOWN_ISSUE = "program gets terminal interrupt twice"
IS_SOAK = True
PROGRAM = """
import os, signal, time
signal.signal(signal.SIGINT, lambda *_: os.write(1, b"<interrupt>"))
os.write(1, b"<ready>")
time.sleep(60)
"""


def read_until(terminal, marker, timeout_s):
    output, deadline = b"", time.monotonic() + timeout_s
    while (
        marker not in output
        and select.select([terminal], [], [], max(deadline - time.monotonic(), 0))[0]
    ):
        output += os.read(terminal, 4096)
    return output


def main():
    command = make_router_command("--", sys.executable, "-c", PROGRAM)
    with Cluster(1, "--workers", 1):
        router_pid, terminal = pty.fork()
        if router_pid == 0:
            os.execv(command[0], command)
        try:
            if b"<ready>" not in read_until(terminal, b"<ready>", 30):
                raise SetupError("the program did not start")
            os.kill(router_pid, signal.SIGSTOP)
            os.waitpid(router_pid, os.WUNTRACED)
            os.kill(router_pid, signal.SIGINT) if IS_CONTROL else os.write(terminal, b"\x03")
            output = read_until(terminal, b"<interrupt>", 3)
            os.kill(router_pid, signal.SIGCONT)
            output += read_until(terminal, b"<interrupt>", 5)
        finally:
            os.kill(router_pid, signal.SIGKILL)
    interrupt_count = output.count(b"<interrupt>")
    return interrupt_count == 1, f"expected 1 SIGINT in the program, got {interrupt_count}"


run_main(main)
