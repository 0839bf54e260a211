"""Resident memory stays within 110% of max_memory while a primary checks its snapshot.

1. Shard 0 once had a string of 200 MiB, which is deleted. In the control it had 1 KiB.
2. Shard 1 fills the node to about 85% of max_memory, and the other two data nodes are killed.
3. A snapshot makes the primary replay the log of shard 0, including the SETRANGE. It may refuse.
"""

import os
import re
import time
from pathlib import Path

from harness import compute_slot
from regression.scenario import (
    IS_CONTROL,
    Connection,
    HealthyCluster,
    Router,
    SetupError,
    run_keelkv,
    run_main,
)

MIB = 1 << 20
MAX_MEMORY_BYTES = 512 * MIB
STRING_BYTES = 1024 if IS_CONTROL else 200 * MIB
VALUE_BYTES = 8192


def read_memory_percent(pid, field):
    text = Path(f"/proc/{pid}/status").read_text()
    return 100 * 1024 * int(re.search(rf"{field}:\s+(\d+)", text)[1]) / MAX_MEMORY_BYTES


def main():
    assert compute_slot("b") < 8192 <= compute_slot("a")
    with HealthyCluster(2, "--workers", 2, "--set=data_nodes.max_memory=512MiB") as cluster:
        router = Router([cluster.address], timeout_s=30)
        if router.call("SETRANGE", "b", STRING_BYTES - 1, "x") != STRING_BYTES:
            raise SetupError("SETRANGE failed")
        router.call("DEL", "b")
        cluster.run_local("kill", "data-b1", "data-c1")
        time.sleep(3)
        pid = cluster.get_nodes(name="data-a1")[0]["pid"]
        connection, index = Connection(cluster.get_primary(1)["address"], 30), 0
        while read_memory_percent(pid, "VmRSS") < 85:
            for index in range(index + 1, index + 65):
                connection.send("SET", f"{{a}}{index}", os.urandom(VALUE_BYTES))
            for _ in range(64):
                connection.receive()
        if read_memory_percent(pid, "VmHWM") > 100:
            raise SetupError("the peak precedes the snapshot")
        run_keelkv("cluster", "snapshot", "--address", cluster.address, check=IS_CONTROL)
        percent = read_memory_percent(pid, "VmHWM")
        return percent <= 110, f"expected at most 110% of max_memory; the peak was {percent:.0f}%"


run_main(main)
