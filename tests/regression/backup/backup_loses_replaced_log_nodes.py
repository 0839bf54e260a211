"""A backup continues after every log node was replaced between two of its rounds.

1. Run a backup, and pause its process, as a suspension of its machine does. The control does not.
2. In each site, add a log node and retire the old one. The configuration file stays current.
3. Resume the backup. It must archive the present, or exit so that its service manager restarts it.
"""

import signal
import time

from regression.backup.backup_helpers import Archive
from regression.scenario import IS_CONTROL, poll_until, run_main
from regression.topology.deployment import Deployment


def main():
    with Deployment(1, "--set", "log.journal_size=8MiB") as cluster, Archive(cluster) as archive:
        with archive.run_backup() as process:
            archive.wait_until_archived()
            if not IS_CONTROL:
                process.send_signal(signal.SIGSTOP)
            for site in "abc":
                cluster.add_node(f"log-{site}2")
                cluster.retire_node(f"log-{site}1")
            process.send_signal(signal.SIGCONT)
            resume_time = time.time()

            def has_recovered():
                return process.poll() is not None or archive.get_times()["latest"] > resume_time

            is_recovered = bool(poll_until(has_recovered, 20))
            lag_s = time.time() - archive.get_times()["latest"]
            return (
                is_recovered,
                f"expected a current archive or an exit, got a lag of {lag_s:.0f} s",
            )


run_main(main)
