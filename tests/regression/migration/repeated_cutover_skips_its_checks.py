"""A repeated cutover exits with 0 although the source has acknowledged writes since the killed one.

1. The import follows a standalone source. A proxy in front of the source observes the cutover's
   requests.
2. The cutover is killed after its commit, before its CONFIG SET reaches the source.
3. The source restarts with all its data, which ends the pause, and acknowledges a write.
4. The cutover is run again, as documented. It must fail, or KeelKV must have that write. Control:
   no restart.
"""

import subprocess

from regression.scenario import EXECUTABLE, IS_CONTROL, run_main
from regression.migration.sources import Proxy, Scenario, fill_server


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        fill_server(source, 100)
        scenario.start_import(source).wait_until_following()

        def kill_before_configuration(data):
            if b"min-replicas-to-write" in data:
                first_cutover.kill()
                raise ConnectionAbortedError

        proxy = Proxy(6500, source.address, kill_before_configuration)
        first_cutover = subprocess.Popen(
            [EXECUTABLE, "migration", "cutover", *scenario.get_arguments(proxy)]
        )
        first_cutover.wait(60)
        if not IS_CONTROL:
            source.call("SHUTDOWN", "SAVE")
            source.process.wait()
            source.start_process()
        is_acknowledged = source.call("SET", "late", "v", timeout_s=1) == "OK"
        cutover = scenario.run_migration("cutover", source)
        value = scenario.target.call("GET", "late")
        return (
            cutover.returncode != 0 or not is_acknowledged or value == "v",
            (
                f"expected a refusal or the late write; acknowledged: {is_acknowledged}, the"
                f" cutover exited with {cutover.returncode}, and KeelKV has {value!r}"
            ),
        )


run_main(main)
