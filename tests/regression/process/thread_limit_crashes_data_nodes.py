"""If pthread_create returns EAGAIN, a snapshot aborts its data node instead of failing and being
retried.

1. Restart the data nodes with a preloaded library, and write a key.
2. For 5 s, pthread_create returns EAGAIN, as at TasksMax, pids.max or RLIMIT_NPROC (the trigger).
   Request a snapshot.
3. Expected: every data node still runs.
"""

import time
from pathlib import Path

from regression.support.error_shim import get_pid, make_shim_environment, read_output_tail
from regression.scenario import IS_CONTROL, Cluster, Router, run_keelkv, run_main


def main():
    with Cluster(1, "--workers", 1) as cluster:
        flag_path = Path(cluster.directory) / "thread-limit"
        environment = make_shim_environment(cluster.directory, THREAD_LIMIT_FLAG_PATH=flag_path)
        names = [node["name"] for node in cluster.get_nodes(role="data")]
        for name in names:
            cluster.run_local("kill", name)
            cluster.run_local("start", name, env=environment)
            cluster.wait_until_healthy()
        Router(cluster.get_addresses()).call("SET", "key", "value")
        if not IS_CONTROL:
            flag_path.touch()
        run_keelkv("cluster", "snapshot", "--address", cluster.address, "--timeout", 4, check=False)
        time.sleep(1)
        flag_path.unlink(missing_ok=True)
        crashed_nodes = {
            name: read_output_tail(cluster, name)[-110:]
            for name in names
            if not get_pid(cluster, name)
        }
        return not crashed_nodes, f"expected no crash, got {len(crashed_nodes)}: {crashed_nodes}"


run_main(main)
