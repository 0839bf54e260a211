"""A client that fetches the topology just before DBSIZE counts every key, or gets an error.

1. A site is cut off from the other nodes once a resharding to four shards has listed the second.
   The control omits the fault.
2. A client repeatedly fetches the topology from that site's direct address, and at once sends
   DBSIZE to every primary.
"""

import contextlib
import subprocess
import time

from regression.scenario import (
    EXECUTABLE,
    IS_CONTROL,
    Connection,
    ErrorReply,
    HealthyCluster,
    run_main,
    wait_until,
)

KEY_COUNT = 200
MAX_FAN_OUT_DURATION_S = 0.25


def call_once(address, *command):
    with contextlib.closing(Connection(address, 30)) as connection:
        return connection.call(*command)


def write_keys(address):
    with contextlib.closing(Connection(address, 30)) as connection:
        return all(connection.call("SET", key, key) == "OK" for key in range(KEY_COUNT))


def list_primaries(seed):
    slots = call_once(seed, "CLUSTER", "SLOTS")
    return [] if isinstance(slots, ErrorReply) else {f"{s[2][0]}:{s[2][1]}" for s in slots}


def count_keys(seed):
    """Returns None after an error, or beyond the documented duration."""
    start_time = time.monotonic()
    counts = [call_once(address, "DBSIZE") for address in list_primaries(seed)]
    is_late = time.monotonic() - start_time > MAX_FAN_OUT_DURATION_S
    is_complete = counts and all(isinstance(count, int) for count in counts)
    return sum(counts) if is_complete and not is_late else None


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        wait_until(lambda: write_keys(cluster.get_primary()["address"]), 60, "the keys")
        primary = cluster.get_primary()
        busy_nodes = (cluster.get_status()["cluster"]["controller"], primary["node"])
        site = next(site for site in "cba" if f"data-{site}1" not in busy_nodes)
        seed = cluster.get_nodes(name=f"data-{site}1")[0]["address"]
        reshard = subprocess.Popen(
            [EXECUTABLE, "cluster", "reshard", "--address", primary["address"], "--shards", "4"],
            stdout=subprocess.DEVNULL,
        )
        wait_until(lambda: len(list_primaries(seed)) > 1, 60, "the first new shard")
        if not IS_CONTROL:
            cluster.run_local("isolate", site)
        deadline, key_count = time.monotonic() + 12, None
        while time.monotonic() < deadline and key_count in (None, KEY_COUNT):
            time.sleep(0.35)  # More frequent reads would delay the moves.
            key_count = count_keys(seed)
        reshard.kill()
        reshard.wait()
    return key_count in (None, KEY_COUNT), f"DBSIZE counted {key_count} of {KEY_COUNT} keys"


run_main(main)
