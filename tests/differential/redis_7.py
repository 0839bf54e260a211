"""Lists the differences from Valkey that a comparison with Debian's Redis 7.0 must leave out."""

from differential.generator import Command

MISSING_COMMANDS = set(
    """DELIFEQ HEXPIRE HEXPIREAT HEXPIRETIME HGETDEL HGETEX HPERSIST HPEXPIRE HPEXPIREAT
    HPEXPIRETIME HPTTL HSETEX HTTL MOVE MSETEX""".split()
)
# Redis 7.0 lacks these options, or refuses them in cluster mode.
MISSING_OPTIONS = {
    "COPY": {"DB"},
    "HSCAN": {"NOVALUES"},
    "SET": {"IFEQ"},
    "SORT": {"BY", "GET"},
    "SORT_RO": {"BY", "GET"},
    "ZRANK": {"WITHSCORE"},
    "ZREVRANK": {"WITHSCORE"},
    "ZSCAN": {"NOSCORES"},
}


def is_numeric_sort(command: Command) -> bool:
    """Redis 7.0 sorts an empty string as 0, which later versions and KeelKV refuse."""
    return command[0].upper() in ("SORT", "SORT_RO") and "ALPHA" not in command


def is_comparable(command: Command) -> bool:
    name = command[0].upper()
    if is_numeric_sort(command):
        return False
    if name == "BITCOUNT":
        # Redis 7.0 requires the end of the range.
        return len(command) != 3
    if name == "GETEX" and len(command) == 4:
        # Redis 7.0 does not validate the time if the key is missing.
        return 0 < int(command[3]) < 2**62
    if name.startswith("EVAL"):
        # This script returns an error message as a string.
        return "pcall(redis.call" not in command[1]
    if name == "XINFO" or "CREATECONSUMER" in command:
        # In Redis 7.0, an XREADGROUP that returns no entry creates no consumer.
        return False
    return name not in MISSING_COMMANDS and MISSING_OPTIONS.get(name, set()).isdisjoint(command)
