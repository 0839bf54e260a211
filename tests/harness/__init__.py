"""Starts real KeelKV and Valkey processes for tests and benchmarks.

The package uses only the standard library, so it also runs on machines without packages.
"""

from harness.bench import BenchProcess, run_bench
from harness.cluster_client import ClusterClient, compute_slot, find_key_in_slots
from harness.local_cluster import ENDPOINT_KINDS, SITES, LocalCluster
from harness.paths import (
    BUILD_DIRECTORY,
    KEELKV,
    KEELKV_INSTRUMENTED,
    REPOSITORY_ROOT,
    find_tool,
)
from harness.ports import PortRange
from harness.processes import run_keelkv
from harness.resp import Connection, ReplyError, encode_command
from harness.valkey import ValkeyCluster
from harness.waiting import wait_until

__all__ = [
    "BUILD_DIRECTORY",
    "KEELKV",
    "KEELKV_INSTRUMENTED",
    "REPOSITORY_ROOT",
    "ENDPOINT_KINDS",
    "SITES",
    "BenchProcess",
    "ClusterClient",
    "Connection",
    "LocalCluster",
    "PortRange",
    "ReplyError",
    "ValkeyCluster",
    "compute_slot",
    "encode_command",
    "find_key_in_slots",
    "find_tool",
    "run_bench",
    "run_keelkv",
    "wait_until",
]
