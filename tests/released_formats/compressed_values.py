"""Defines what only releases from 0.3.0 on store: compressed values and their dictionaries."""

import hashlib
from collections.abc import Iterator

from harness import Connection, LocalCluster, wait_until
from harness.info import read_info
from released_formats.dataset import DEADLINE_MS, Case

RELEASES_WITHOUT_COMPRESSION = ("0.1.0", "0.1.1", "0.2.0")
STRING_COUNT = 2000
COMMON_TEXT = hashlib.shake_128(b"common").hexdigest(600)
NAMES = [f"{index:04}".ljust(100, "n") for index in range(100)]


def make_cases() -> Iterator[Case]:
    for index in range(STRING_COUNT):
        key, text = f"{{compressed}}:player:{index}", f"{COMMON_TEXT}{' ' * 2000}{index}"
        yield [("SET", key, text, "PXAT", DEADLINE_MS)], ("GET", key), text
    pairs = [item for index, name in enumerate(NAMES) for item in (str(index), name)]
    hash_key, fields, set_key, zset_key, list_key = (f"{{compressed}}:{kind}" for kind in "hfszl")
    yield [("HSET", hash_key, *pairs)], ("HMGET", hash_key, *range(len(NAMES))), NAMES
    yield (
        [("HSET", fields, *pairs), ("HPEXPIREAT", fields, DEADLINE_MS, "FIELDS", 1, 0)],
        ("HPEXPIRETIME", fields, "FIELDS", 2, 0, 1),
        [DEADLINE_MS, -1],
    )
    yield [("SADD", set_key, *NAMES)], ("SMISMEMBER", set_key, *NAMES), [1] * len(NAMES)
    yield [("ZADD", zset_key, *pairs)], ("ZRANGE", zset_key, 0, -1), NAMES
    yield [("RPUSH", list_key, *NAMES)], ("LRANGE", list_key, 0, -1), NAMES


def wait_until_compressed(cluster: LocalCluster) -> None:
    """Waits until each copy of the only shard has compressed the strings and four containers."""
    for connection in (cluster.connect_to_replica(0, index) for index in range(2)):
        wait_for_compressed_keys(connection)
    wait_for_compressed_keys(cluster.connect_to_primary())


def wait_for_compressed_keys(connection: Connection) -> None:
    with connection:
        wait_until(
            lambda: int(read_info(connection, "memory")["compressed_keys"]) >= STRING_COUNT + 4,
            "the values are compressed",
        )


def write_compressed_values(cluster: LocalCluster) -> None:
    with cluster.create_client() as client:
        for writes, _, _ in make_cases():
            for write in writes:
                client.execute(*write)
    wait_until_compressed(cluster)


def check_compressed_values(cluster: LocalCluster) -> None:
    with cluster.create_client() as client:
        for _, read, expected in make_cases():
            assert client.execute(*read) == expected, read[:2]
