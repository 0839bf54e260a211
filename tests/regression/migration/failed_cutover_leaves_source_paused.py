"""A cutover that fails because KeelKV is unreachable leaves the source paused for 24 hours.

1. The import follows a standalone source. A proxy in front of the source observes the cutover's
   requests.
2. When the cutover extends its pause beyond --timeout, KeelKV's data nodes are suspended until the
   cutover exits.
3. KeelKV resumes. The cutover has failed without a commit, so the source must accept a write within
   15 s.
Control: the nodes are not suspended, and the cutover succeeds.
"""

import os
import re
import signal

from regression.scenario import IS_CONTROL, poll_until, run_main
from regression.migration.sources import Proxy, Scenario, fill_server


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        fill_server(source, 100)
        scenario.start_import(source).wait_until_following()
        pids = [
            node["pid"] for node in scenario.cluster.get_nodes() if node["name"].startswith("data")
        ]

        def suspend_on_long_pause(data):
            pause = re.search(rb"PAUSE\r\n\$\d+\r\n(\d+)", data)
            if pause and int(pause[1]) > 60_000 and not IS_CONTROL:
                for pid in pids:
                    os.kill(pid, signal.SIGSTOP)

        proxy = Proxy(6500, source.address, suspend_on_long_pause)
        cutover = scenario.run_migration("cutover", proxy, options=["--timeout", 3])
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        if cutover.returncode == 0:
            return True, "the cutover succeeded"
        scenario.cluster.wait_until_healthy()
        status = scenario.run_migration("status").stdout.splitlines()[0]
        is_writable = poll_until(lambda: source.call("SET", "late", "v", timeout_s=1) == "OK", 15)
        remaining_ms = source.get_info().get("paused_timeout_milliseconds")
        return (
            bool(is_writable) or "final" in status,
            (
                "expected a writable source after the failed cutover; writable:"
                f" {bool(is_writable)}, remaining pause: {remaining_ms} ms; {status}"
            ),
        )


run_main(main)
