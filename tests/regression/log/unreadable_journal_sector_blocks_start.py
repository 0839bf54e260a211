"""A log node whose journal has one unreadable sector exits at each start, instead of a `damaged`
start.

1. Write a key, and kill log-b1.
2. Start it on a disk that returns EIO for one unused sector of the journal until that is rewritten
   (the trigger).
3. Expected: the cluster is healthy within 20 s.
"""

from pathlib import Path

from regression.support.error_shim import get_pid, make_shim_environment, read_output_tail
from regression.scenario import IS_CONTROL, Cluster, Router, poll_until, run_main


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        Router(cluster.get_addresses()).call("SET", "key", "value")
        cluster.run_local("kill", "log-b1")
        journal = next(Path(cluster.directory).rglob("log-b1/journal")).resolve()
        environment = make_shim_environment(
            cluster.directory,
            UNREADABLE_PATH="absent" if IS_CONTROL else journal,
            UNREADABLE_OFFSET=1020 * 1024,
        )
        cluster.run_local("start", "log-b1", env=environment, check=False)
        is_healthy = poll_until(
            lambda: get_pid(cluster, "log-b1") and not cluster.get_status()["problems"], 20
        )
        return (
            bool(is_healthy),
            (
                f"expected a healthy cluster; log-b1 has pid {get_pid(cluster, 'log-b1')}:"
                f" {read_output_tail(cluster, 'log-b1', 1)[-100:]}"
            ),
        )


run_main(main)
