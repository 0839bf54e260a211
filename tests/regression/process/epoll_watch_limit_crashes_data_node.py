"""If epoll_ctl returns ENOSPC for a new client, the node aborts instead of closing that connection.

1. Restart data-a1 with a preloaded library.
2. For a second, EPOLL_CTL_ADD returns ENOSPC, as at fs.epoll.max_user_watches (the trigger). One
   client connects.
3. Expected: the node still runs.
"""

import time
from pathlib import Path

from regression.support.error_shim import get_pid, make_shim_environment, read_output_tail
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    with Cluster(1, "--workers", 1) as cluster:
        flag_path = Path(cluster.directory) / "watch-limit"
        cluster.run_local("kill", "data-a1")
        cluster.run_local(
            "start",
            "data-a1",
            env=make_shim_environment(cluster.directory, WATCH_LIMIT_FLAG_PATH=flag_path),
        )
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            flag_path.touch()
        Connection(cluster.address, 1).call("PING")
        time.sleep(1)
        flag_path.unlink(missing_ok=True)
        pid = get_pid(cluster, "data-a1")
        return (
            bool(pid),
            (
                f"expected data-a1 to run; it has pid {pid}:"
                f" {read_output_tail(cluster, 'data-a1', 1)[-120:]}"
            ),
        )


run_main(main)
