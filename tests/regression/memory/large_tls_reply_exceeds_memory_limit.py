"""Over TLS, a large reply is encrypted at once into memory that is not budgeted, far beyond
max_memory.

1. The data nodes have a max_memory of 520 MiB, and TLS on their client ports (the trigger). Store a
   string of 200 MB.
2. One client reads it with GET. There is no fault.
3. Expected: the string or an OOM error, and a peak resident size within 110% of max_memory.
"""

import re
import time
from pathlib import Path

from regression.scenario import run_main
from regression.support.large_strings import run_cluster_with_large_string


MAX_MEMORY_MIB = 520


def main():
    with run_cluster_with_large_string(
        200_000_000, "--set", f"data_nodes.max_memory={MAX_MEMORY_MIB}MiB"
    ) as (cluster, connect):
        process_directory = Path(
            f"/proc/{cluster.get_nodes(name=cluster.get_primary()['node'])[0]['pid']}"
        )
        time.sleep(5)
        (process_directory / "clear_refs").write_text("5")  # Resets VmHWM.
        reply = connect().call("GET", "large")
        peak_mib = (
            int(re.search(r"VmHWM:\s+(\d+)", (process_directory / "status").read_text())[1]) // 1024
        )
        return (
            peak_mib <= 1.1 * MAX_MEMORY_MIB,
            (
                f"expected at most {1.1 * MAX_MEMORY_MIB:.0f} MiB, got a peak of {peak_mib} MiB "
                f"and a reply of {len(reply)} bytes"
            ),
        )


run_main(main)
