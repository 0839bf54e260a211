"""An acknowledged write survives, or the shard waits.

1. Kill sites a and b, and copy the directory and the shared memory of log-b1.
2. Start log-b1. Site c commits `SET key new` with it. Kill sites b and c.
3. Restore the copy of log-b1 (the trigger), and start sites a and b.
4. Expected: GET returns "new" or an error, and never "old".
"""

import shutil
import time
from pathlib import Path

from harness.machine_image import find_shared_memory_path, restore_shared_memory
from regression.scenario import IS_CONTROL, Cluster, ErrorReply, Router, SetupError, run_main
from regression.support.queue_helpers import get_pid

IS_SOAK = True


def write_value(addresses, value):
    if (reply := Router(addresses).call("SET", "key", value, deadline_s=40)) != "OK":
        raise SetupError(f"SET key {value} got {reply!r}")


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        address_by_site = {node["site"]: node["address"] for node in cluster.get_nodes(role="data")}
        write_value([address_by_site["a"]], "old")
        time.sleep(3)  # Each data node updates its witness.
        proof_path = find_shared_memory_path(get_pid(cluster, "log-b1"))
        directory, image_directory = Path(cluster.directory, "log-b1"), Path(
            cluster.directory, "image"
        )
        cluster.run_local("kill", "a", "b")
        proof_bytes = proof_path.read_bytes()
        shutil.copytree(directory, image_directory)
        cluster.run_local("start", "log-b1")
        write_value([address_by_site["c"]], "new")
        cluster.run_local("kill", "b", "c")
        if not IS_CONTROL:
            shutil.rmtree(directory)
            image_directory.rename(directory)
            restore_shared_memory(proof_path, proof_bytes)
        cluster.run_local("start", "a", "b")
        reply = Router([address_by_site["a"], address_by_site["b"]]).call(
            "GET", "key", deadline_s=15
        )
    return (
        reply == "new" or isinstance(reply, ErrorReply),
        f"expected 'new' or an error, got {reply!r}",
    )


run_main(main)
