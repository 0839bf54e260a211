"""Resident memory stays within 110% of max_memory while a primary checks its snapshot.

1. Both replicas are down, so the primary takes the snapshot, and replays its log into a copy.
2. The log node that it reads from is paused once that copy has grown. The control pauses none.
3. A client fills the node with ordinary writes, which the other two log nodes commit.
"""

import os
import re
import signal
import subprocess
import time
from pathlib import Path

from regression.scenario import (
    EXECUTABLE,
    IS_CONTROL,
    Connection,
    HealthyCluster,
    run_main,
)

MIB = 1 << 20
MAX_MEMORY_BYTES = 512 * MIB
VALUE_BYTES = 8192
BATCH_SIZE = 64


def read_memory_bytes(pid, field):
    return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024


def write_values(connection, prefix, total_bytes):
    """Stops at the first OOM reply."""
    for start in range(0, total_bytes // VALUE_BYTES, BATCH_SIZE):
        for index in range(start, start + BATCH_SIZE):
            connection.send("SET", f"{prefix}:{index}", os.urandom(VALUE_BYTES))
        if any(str(connection.receive()).startswith("OOM") for _ in range(BATCH_SIZE)):
            return


def main():
    with HealthyCluster(1, "--workers", 2, "--set=data_nodes.max_memory=512MiB") as cluster:
        primary = cluster.get_primary()
        node = cluster.get_nodes(name=primary["node"])[0]
        replicas = {f"data-{site}1" for site in "abc"} - {node["name"]}
        cluster.run_local("kill", *replicas)
        connection = Connection(primary["address"], 30)
        write_values(connection, "first", 180 * MIB)
        log_pid = cluster.get_nodes(name="log-a1")[0]["pid"]
        start_bytes = read_memory_bytes(node["pid"], "VmRSS")
        command = [EXECUTABLE, "cluster", "snapshot", "--address", primary["address"]]
        with subprocess.Popen(command) as snapshot:
            while read_memory_bytes(node["pid"], "VmRSS") < start_bytes + 120 * MIB:
                if snapshot.poll() is not None:
                    print("the snapshot ended before a second copy had 120 MiB")
                    break
                time.sleep(0.001)
            if not IS_CONTROL:
                os.kill(log_pid, signal.SIGSTOP)
            write_values(connection, "second", MAX_MEMORY_BYTES)
            percent = 100 * read_memory_bytes(node["pid"], "VmHWM") / MAX_MEMORY_BYTES
            os.kill(log_pid, signal.SIGCONT)
            snapshot.terminate()
        return percent <= 110, f"expected at most 110% of max_memory; the peak was {percent:.0f}%"


run_main(main)
