"""Before finalization, a node must restart with either release within its `max_memory`.

1. Upgrade every node of a 0.3.0 cluster with `max_memory` 200 MiB, without finalizing.
2. Write up to 50,000 compressible hashes of 10 KB that have a field deadline, until the cluster
   refuses more. The control's hashes have none. Take a snapshot.
3. Restart data-c1, and then data-b1 with 0.3.0. Neither may exceed 220 MiB.
"""

import re
import time
from pathlib import Path

from harness.paths import RELEASED_KEELKV
from regression.scenario import EXECUTABLE, IS_CONTROL, poll_until, run_main, wait_until
from regression.topology.deployment import Deployment, SlotClient


PREVIOUS_EXECUTABLE = RELEASED_KEELKV["0.3.0"]
MAX_MEMORY_MIB = 200
WRITE_HASHES = """
for index = 1, 50 do
  local key = KEYS[1] .. index
  for field = 1, 40 do
    redis.call('HSET', key, field, string.rep('item of the northern knights ', 8) .. field)
  end
  if ARGV[1] == '1' then redis.call('HEXPIRE', key, 86400, 'FIELDS', 1, 1) end
end
return 1
"""


def measure_restart_mib(cluster, name, executable):
    cluster.stop_node(name)
    cluster.start_node(name, executable)
    wait_until(lambda: len(cluster.get_addresses()) == 3, 60, f"the copy on {name}")
    status = Path(f"/proc/{cluster.get_pid(name)}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def main():
    options = ["--set", f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB"]
    options += ["--set", "server.compress_after=0s"]
    with Deployment(1, *options, executable=PREVIOUS_EXECUTABLE) as cluster:
        for name in [f"{role}-{site}1" for site in "abc" for role in ("log", "data")]:
            cluster.restart_node(name, EXECUTABLE)
        client = SlotClient(cluster.list_seed_addresses)
        for tag in [f"{{{index}}}" for index in range(1000)]:
            request = ("EVAL", WRITE_HASHES, 1, tag, int(not IS_CONTROL))
            if not poll_until(lambda: client.call(tag, *request) == 1, 10):
                break
        time.sleep(3)
        cluster.run_command("snapshot")
        restart_mib = measure_restart_mib(cluster, "data-c1", EXECUTABLE)
        rollback_mib = measure_restart_mib(cluster, "data-b1", PREVIOUS_EXECUTABLE)
        time.sleep(5)
        return max(restart_mib, rollback_mib) <= 1.1 * MAX_MEMORY_MIB, (
            f"expected at most {1.1 * MAX_MEMORY_MIB:.0f} MiB; the restart took {restart_mib} and "
            f"the rollback {rollback_mib}; a write then got {client.call('key', 'SET', 'key', 1)!r}"
        )


run_main(main)
