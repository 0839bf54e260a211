"""Reads a Prometheus endpoint."""

import http.client

from harness.resp import split_address


def read_metrics(address: str) -> dict[str, float]:
    """Returns each metric at HOST:PORT, summed over its labels. Raises OSError if it is down."""
    connection = http.client.HTTPConnection(*split_address(address), timeout=30)
    try:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    finally:
        connection.close()
    metrics: dict[str, float] = {}
    for line in lines:
        if not line.startswith("#"):
            name = line.split()[0].partition("{")[0]
            metrics[name] = metrics.get(name, 0) + float(line.split()[-1])
    return metrics
