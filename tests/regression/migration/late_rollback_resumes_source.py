"""The rollback of a failed cutover does not end the pause of a later one that has succeeded.

1. The source refuses CONFIG, as managed services do. The import is suspended, so a cutover fails.
2. A proxy holds that cutover's CLIENT UNPAUSE, and the cutover is suspended beyond its lock.
3. A second cutover succeeds. The first one and its request then continue.
4. The source must still be paused. Control: the proxy holds nothing.
"""

import os
import signal
import subprocess
import threading

from regression.migration.sources import Proxy, Scenario
from regression.scenario import EXECUTABLE, IS_CONTROL, run_main, wait_until


def main():
    has_sent_unpause, may_forward = threading.Event(), threading.Event()

    def hold_unpause(data):
        if b"UNPAUSE" in data:
            has_sent_unpause.set()
            may_forward.wait(0 if IS_CONTROL else None)

    with Scenario() as scenario:
        source = scenario.start_server('rename-command CONFIG ""')
        live_import = scenario.start_import(source)
        live_import.wait_until_following()

        def observe_request(data):
            if b"\nPAUSE\r" in data:
                live_import.process.send_signal(signal.SIGSTOP)
                os.waitpid(live_import.process.pid, os.WUNTRACED)
                source.call("SET", "unapplied", 1)
            hold_unpause(data)

        proxy = Proxy(6500, source.address, observe_request)
        first = subprocess.Popen(
            [EXECUTABLE, "migration", "cutover", *scenario.get_arguments(proxy), "--timeout", "5"]
        )
        scenario.callback(first.kill)
        wait_until(has_sent_unpause.is_set, 60, "the rollback of the first cutover")
        first.send_signal(signal.SIGSTOP)
        live_import.process.send_signal(signal.SIGCONT)
        wait_until(
            lambda: scenario.run_migration("cutover", source).returncode == 0,
            60,
            "a second cutover to succeed",
        )
        may_forward.set()
        first.send_signal(signal.SIGCONT)
        first.wait(60)
        reply = source.call("SET", "lost", 1, timeout_s=2)
        return reply != "OK", f"expected no reply to a write after the cutover; got {reply}"


run_main(main)
