"""Selects the third-party servers and clients of the tests: conda-forge's if installed, or else
Debian's.

Debian 12 has Redis 7.0 and redis-py 4.3, and neither Valkey nor SeaweedFS.
"""

import os
import sys
from collections.abc import Sequence
from pathlib import Path

from harness.paths import REPOSITORY_ROOT, TOOLS_DIRECTORY

# CI must fail if the current versions are missing.
HAS_CURRENT_PEERS = bool(os.environ.get("CI")) or (TOOLS_DIRECTORY / "bin/valkey-server").exists()
DEBIAN_REDIS = Path(__file__).with_name("debian-redis-server")

if HAS_CURRENT_PEERS:
    REFERENCE_NAME = "valkey"
    REFERENCE_SERVER = TOOLS_DIRECTORY / "bin/valkey-server"
    NEWEST_REDIS = REPOSITORY_ROOT / "build/redis/bin/redis-server"
    CLIENT_PYTHON = TOOLS_DIRECTORY / "bin/python"
else:
    REFERENCE_NAME = "redis"
    REFERENCE_SERVER = NEWEST_REDIS = DEBIAN_REDIS
    CLIENT_PYTHON = Path(sys.executable)

HAS_FIELD_EXPIRY = HAS_CURRENT_PEERS


def make_expiring_hash_command(key: object, deadline_ms: int, *pairs: object) -> tuple[object, ...]:
    """Sets the fields in `pairs` and their deadline, which Redis 7.0 gives to the whole key."""
    if HAS_FIELD_EXPIRY:
        return ("HSETEX", key, "PXAT", deadline_ms, "FIELDS", len(pairs) // 2, *pairs)
    script = (
        "for i = 2, #ARGV, 2 do redis.call('HSET', KEYS[1], ARGV[i], ARGV[i + 1]) end "
        "redis.call('PEXPIREAT', KEYS[1], ARGV[1])"
    )
    return ("EVAL", script, 1, key, deadline_ms, *pairs)


def make_field_deadline_command(
    key: object, deadline_ms: int, fields: Sequence[object], *conditions: str
) -> tuple[object, ...]:
    """Sets the deadline of `fields`, which Redis 7.0 gives to the whole key."""
    if HAS_FIELD_EXPIRY:
        return ("HPEXPIREAT", key, deadline_ms, *conditions, "FIELDS", len(fields), *fields)
    return ("PEXPIREAT", key, deadline_ms, *conditions)
