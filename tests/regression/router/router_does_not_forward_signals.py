"""A router passes signals on to its program.

1. For each of SIGTSTP, SIGTTIN, SIGWINCH and SIGALRM, a router runs a program that handles the
   signal.
2. The router gets the signal, as from a service manager. Job servers and web servers use the first
   three as commands.
3. The program must receive it, and the router must still answer.
With --control, the signal is SIGUSR1.
"""

import select
import signal
import subprocess
import sys

from regression.scenario import IS_CONTROL, Cluster, poll_until, run_main
from regression.support.router_support import (
    ROUTER_ADDRESS,
    call_once,
    make_router_command,
    read_line,
    run_process,
)

KNOWN_ISSUE = "router does not forward signals"
IS_SOAK = True
PROGRAM = """
import signal, sys, time
signal.signal(int(sys.argv[1]), lambda *_: print("received", flush=True))
print("ready", flush=True)
time.sleep(60)
"""


def describe_effect(signal_number):
    command = make_router_command("--", sys.executable, "-c", PROGRAM, int(signal_number))
    # The kernel discards stop signals in an orphaned process group, so the router gets a group of
    # its own.
    with run_process(command, stdout=subprocess.PIPE, text=True, process_group=0) as router:
        read_line(router, "ready")
        router.send_signal(signal_number)
        is_received = (
            bool(select.select([router.stdout], [], [], 3)[0])
            and router.stdout.readline() == "received\n"
        )
        if router.poll() is not None or not poll_until(
            lambda: call_once(ROUTER_ADDRESS, "PING") == "PONG", 3
        ):
            return "router does not answer" if router.poll() is None else "router and program ended"
    return "received" if is_received else "not received"


def main():
    signals = (
        [signal.SIGUSR1]
        if IS_CONTROL
        else [signal.SIGTSTP, signal.SIGTTIN, signal.SIGWINCH, signal.SIGALRM]
    )
    with Cluster(1, "--workers", 1):
        effects = {number.name: describe_effect(number) for number in signals}
    return (
        set(effects.values()) == {"received"},
        f"expected each signal to be received, got {effects}",
    )


run_main(main)
