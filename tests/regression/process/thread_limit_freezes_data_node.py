"""At a limit on tasks, no event loop of a data node waits for a thread.

1. Give all nodes the host `localhost`, and restart the data nodes with a preloaded library.
2. Make pthread_create() return EAGAIN, as at TasksMax, pids.max or RLIMIT_NPROC. The control omits
   this.
3. Kill log-a1, so that the data nodes resolve its host to reconnect. Expected: a write succeeds.
4. Send a script that needs the offload thread. Expected: its worker answers PING meanwhile, and the
   script ends once threads are available.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main, wait_until
from regression.support.error_shim import get_pid, make_shim_environment

SETTINGS = [
    *("--set", "log_nodes.host=localhost"),
    *("--set", "data_nodes.host=localhost"),
    *("--set", "data_nodes.client_host=127.0.0.1"),
]
SLOW_SCRIPT = "for index = 1, 5000000 do end return 1"


def main():
    with Cluster(1, "--workers", 1, *SETTINGS) as cluster, ThreadPoolExecutor() as executor:
        flag_path = Path(cluster.directory) / "thread-limit"
        environment = make_shim_environment(cluster.directory, THREAD_LIMIT_FLAG_PATH=flag_path)
        for node in cluster.get_nodes(role="data"):
            cluster.run_local("kill", node["name"])
            cluster.run_local("start", node["name"], env=environment)
            cluster.wait_until_healthy()
        addresses = [site["client_address"] for site in cluster.get_status()["sites"]]
        wait_until(lambda: Connection(addresses[0]).call("SET", "key", 1) == "OK", 20, "a write")
        log_pid = get_pid(cluster, "log-a1")
        if not IS_CONTROL:
            flag_path.touch()
        time.sleep(1.5)
        os.kill(log_pid, signal.SIGKILL)
        time.sleep(1.5)
        replies = [Connection(addresses[0], 8).call("SET", "key", 2)]
        script = executor.submit(Connection(addresses[0], 40).call, "EVAL", SLOW_SCRIPT, 1, "key")
        time.sleep(0.3)
        replies += [Connection(address, 8).call("PING") for address in addresses]
        flag_path.unlink(missing_ok=True)
        replies.append(script.result())
        expected = ["OK", "PONG", "PONG", "PONG", 1]
        return replies == expected, f"expected {expected}, got {replies}"


run_main(main)
