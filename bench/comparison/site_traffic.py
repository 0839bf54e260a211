"""Measures the traffic between the sites of a local cluster."""

import re
import subprocess
import time

from harness import LocalCluster
from harness.client_sites import get_relay_address


def count_relayed_bytes(cluster: LocalCluster) -> int:
    """Returns the TCP payload in both directions of the relay's open connections."""
    command = ["ss", "--tcp", "--info", "--numeric", "src", get_relay_address(cluster)]
    output = subprocess.check_output(command, text=True)
    counts = re.findall(r"bytes_(?:acked|received):(\d+)", output)
    return sum(map(int, counts))


def measure_site_traffic(cluster: LocalCluster, seconds: float) -> float:
    """Returns megabytes per second."""
    start_time, start_bytes = time.monotonic(), count_relayed_bytes(cluster)
    time.sleep(seconds)
    elapsed_s = time.monotonic() - start_time
    return (count_relayed_bytes(cluster) - start_bytes) / elapsed_s / 1e6
