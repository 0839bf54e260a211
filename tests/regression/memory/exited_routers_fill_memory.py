"""Routers that have exited leave stored replies, so an empty cluster exceeds max_memory and refuses
writes.

1. Nodes with a max_memory of 128 MiB hold 32 values of 250 KB in 6 shards. No fault occurs.
2. 200 short jobs run one after another as `keelkv router -- PROGRAM`. Each sends four GETEX, reads
   the replies and exits. In the control, each job waits for 0.3 s before it exits.
3. FLUSHALL deletes all keys.
4. No node's resident size may have exceeded 110% of max_memory, and a SET of one byte must succeed
   within 30 s.
"""

import os
import subprocess
import sys

from regression.scenario import EXECUTABLE, IS_CONTROL, Cluster, Connection, poll_until, run_main
from regression.support.load_helpers import (
    call_checked,
    get_cluster_endpoints,
    get_data_node_pids,
    read_memory_mib,
)

IS_SOAK = True
MAX_MEMORY_MIB = 128
JOB_COUNT = 200
KEY_COUNT = 32
VALUE_BYTES = 250_000
JOB = """
import os, socket, sys, time
host, port = os.environ["KEELKV_ROUTER_ADDRESS"].rsplit(":", 1)
connection = socket.create_connection((host, int(port)), 30)
connection.sendall(sys.argv[1].encode())
stream = connection.makefile("rb")
for _ in range(4):
    stream.read(int(stream.readline()[1:]) + 2)
time.sleep(float(sys.argv[2]))
os._exit(0)
"""


def run_job(index, endpoints):
    requests = "".join(
        f"GETEX key:{(4 * index + offset) % KEY_COUNT} EX {3600 + index}\r\n" for offset in range(4)
    )
    return subprocess.run(
        [
            EXECUTABLE,
            "router",
            "--address",
            endpoints[index % 3],
            "--listen",
            f"127.0.0.1:{10000 + index}",
            "--",
            sys.executable,
            "-S",
            "-c",
            JOB,
            requests,
            "0.3" if IS_CONTROL else "0",
        ],
        capture_output=True,
        timeout=60,
    ).returncode


def main():
    with Cluster(
        6, "--workers", 1, "--set", f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB"
    ) as cluster:
        cluster.wait_until_healthy()
        endpoints, pids = get_cluster_endpoints(cluster), get_data_node_pids(cluster)
        connection = Connection(endpoints[0], 30)
        for index in range(KEY_COUNT):
            call_checked(connection, "SET", f"key:{index}", os.urandom(VALUE_BYTES))
        failed_count = sum(run_job(index, endpoints) != 0 for index in range(JOB_COUNT))
        call_checked(connection, "FLUSHALL")
        accepts_writes = poll_until(lambda: connection.call("SET", "small", "1") == "OK", 30)
        reply = "OK" if accepts_writes else connection.call("SET", "small", "1")
        peak_sizes = [read_memory_mib(pid, "VmHWM") for pid in pids.values()]
        return (
            reply == "OK" and max(peak_sizes) <= 1.1 * MAX_MEMORY_MIB,
            (
                f"expected at most {1.1 * MAX_MEMORY_MIB:.0f} MiB and OK for a SET after FLUSHALL,"
                f" got {peak_sizes} MiB and {reply[:40]!r} with {connection.call('DBSIZE')} keys;"
                f" {failed_count} jobs failed"
            ),
        )


run_main(main)
