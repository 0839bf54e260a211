"""Reads the timeline of a measurement of `keelkv bench`."""

import math
import statistics
from typing import Any


def list_samples(run: Any, start_unix_s: float, end_unix_s: float) -> list[Any]:
    """Returns the samples that end in the given period."""
    return [
        sample
        for sample in run["timeline"]
        if start_unix_s < sample["end_unix_ms"] / 1000 <= end_unix_s
    ]


def get_write_p99_ms(sample: Any) -> float:
    """Returns infinity for a sample in which no write has finished."""
    return float(sample["write_p99_ms"]) if sample["writes"] else math.inf


def summarize_p99(samples: list[Any]) -> tuple[float, float]:
    """Returns the median and the maximum of the samples' write p99, in milliseconds."""
    latencies_ms = [get_write_p99_ms(sample) for sample in samples]
    return statistics.median(latencies_ms), max(latencies_ms)
