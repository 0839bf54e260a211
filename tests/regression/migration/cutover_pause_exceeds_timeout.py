"""One silent KeelKV site keeps the source paused well beyond the cutover's --timeout.

1. The import follows a standalone source. A proxy in front of the source observes the cutover's
   requests.
2. When the cutover extends its pause, the site of the first shard's primary is suspended. KeelKV
   fails over.
3. With --timeout 2, the cutover must have succeeded or resumed the source 3.5 s after its first
   pause.
Control: no site is suspended.
"""

import os
import re
import signal
import time

from regression.scenario import IS_CONTROL, run_main
from regression.migration.sources import Proxy, Scenario, fill_server


def main():
    with Scenario(6) as scenario:
        source = scenario.start_server()
        fill_server(source, 100)
        scenario.start_import(source).wait_until_following()
        site = scenario.cluster.get_nodes(name=scenario.cluster.get_primary()["node"])[0]["site"]
        pids = [] if IS_CONTROL else [node["pid"] for node in scenario.cluster.get_nodes(site=site)]
        start_times, end_times = [], []

        def observe_requests(data):
            if b"UNPAUSE" in data:
                end_times.append(time.monotonic())
            elif pause := re.search(rb"PAUSE\r\n\$\d+\r\n(\d+)", data):
                start_times.append(time.monotonic())
                for pid in pids if int(pause[1]) > 60_000 else []:
                    os.kill(pid, signal.SIGSTOP)

        cutover = scenario.run_migration(
            "cutover", Proxy(6500, source.address, observe_requests), options=["--timeout", 2]
        )
        pause_s = min([*end_times, time.monotonic()]) - start_times[0]
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        return (
            pause_s < 3.5,
            (
                f"expected a pause of at most 2 s, got {pause_s:.1f} s; exit status"
                f" {cutover.returncode}"
            ),
        )


run_main(main)
