"""Helpers for the scripts about requests across shards."""

import itertools
import random

from regression.scenario import Connection, ErrorReply


def connect_to_endpoint(cluster, timeout_s=60):
    return Connection(cluster.get_status()["sites"][0]["standalone_endpoints"][0], timeout_s)


def find_tag(cluster, shard_index):
    """Returns a hash tag of the shard."""
    primary = Connection(cluster.get_primary(shard_index)["address"])
    tags = (f"{{{index}}}" for index in range(100))
    return next(tag for tag in tags if not isinstance(primary.call("EXISTS", tag), ErrorReply))


def fill_shard(cluster, shard_index):
    """Adds incompressible values until the shard refuses one."""
    primary = Connection(cluster.get_primary(shard_index)["address"], 60)
    tag = find_tag(cluster, shard_index)
    for index in itertools.count():
        if primary.call("SET", f"{tag}filler{index}", random.randbytes(100_000)) != "OK":
            return
