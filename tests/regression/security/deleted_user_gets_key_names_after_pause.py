"""A node that resumes sends a deleted user's tracking clients the names of keys written after the
deletion.

1. The user `game` has clients with CLIENT TRACKING ON BCAST on all direct addresses and endpoints
   of data-a1.
2. data-a1 is paused. The control leaves it running.
3. ACL DELUSER game is acknowledged. After that, the operator writes new keys on every shard.
4. data-a1 resumes. Its clients must be closed without a name of such a key.
The node's copies race with its users, so the script has many shards, and makes up to 4 attempts.
"""

import contextlib

from regression.support.guard_helpers import (
    call_checked,
    connect_as_user,
    get_endpoint,
    start_protected_cluster,
)
from regression.scenario import IS_CONTROL, run_main, wait_until

IS_SOAK = True
SHARD_COUNT = 12
ATTEMPT_COUNT = 4
KEY_PREFIX = "created-after-deletion"


def open_tracker(address):
    connection = connect_as_user(address, "game", "game-password")
    call_checked(connection, "HELLO", 3)
    call_checked(connection, "CLIENT", "TRACKING", "ON", "BCAST")
    return connection


def read_until_close(connection):
    output = b""
    with contextlib.suppress(ConnectionError):
        while data := connection.stream.read1():
            output += data
    return output


def find_informed_addresses(cluster, operator, attempt_index):
    """Returns the addresses on which the deleted user has got a later key's name."""
    call_checked(
        operator, "ACL", "SETUSER", "game", "on", ">game-password", "~*", "+@all", "-@dangerous"
    )
    addresses = [
        copy["address"]
        for shard in cluster.get_status()["shards"]
        for copy in [shard["primary"], *shard["replicas"]]
        if copy and copy["node"] == "data-a1"
    ]
    addresses += [get_endpoint(cluster, "a", kind) for kind in ("cluster", "standalone")]
    trackers = {address: open_tracker(address) for address in addresses}
    if not IS_CONTROL:
        cluster.run_local("pause", "data-a1")
    # The first request can reach a controller on the paused node, and then gets UNCERTAIN.
    wait_until(
        lambda: operator.call("ACL", "DELUSER", "game") in (0, 1),
        60,
        "the acknowledgement of ACL DELUSER",
    )
    for index in range(10 * SHARD_COUNT):
        wait_until(
            lambda: operator.call("SET", f"{KEY_PREFIX}:{attempt_index}:{index}", 1) == "OK",
            30,
            "a write",
        )
    if not IS_CONTROL:
        cluster.run_local("resume", "data-a1")
    marker = f"{KEY_PREFIX}:{attempt_index}:".encode()
    return [address for address, tracker in trackers.items() if marker in read_until_close(tracker)]


def main():
    with start_protected_cluster(SHARD_COUNT, "--workers", 2) as cluster:
        operator = connect_as_user(get_endpoint(cluster, "b"))
        for attempt_index in range(ATTEMPT_COUNT):
            cluster.wait_until_healthy()
            if addresses := find_informed_addresses(cluster, operator, attempt_index):
                break
    return (
        not addresses,
        (
            f"expected no name of a key written after ACL DELUSER; in attempt {attempt_index + 1}, "
            f"the deleted user got such names on {len(addresses)} addresses: {addresses}"
        ),
    )


run_main(main)
