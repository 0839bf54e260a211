"""A cluster of one shard that begins a resharding, for commands that a client sends to every
primary.
"""

import contextlib

from regression.support.cluster_helpers import SmallCluster, call_checked, run_pipeline
from regression.scenario import Connection, wait_until

KEY_COUNT = 4000


def list_primaries(connection):
    return sorted(
        {f"{entry[2][0]}:{entry[2][1]}" for entry in call_checked(connection, "CLUSTER", "SLOTS")}
    )


@contextlib.contextmanager
def start_filled_cluster():
    """Yields the cluster, the address of its only primary, and a connection to that."""
    with SmallCluster(1, "log.lease_duration=1s", site_delay_ms=5) as cluster:
        address = cluster.get_primary()["address"]
        connection = Connection(address, 20)
        run_pipeline(connection, [("SET", f"player:{index}", 1) for index in range(KEY_COUNT)])
        yield cluster, address, connection


def wait_for_new_primary(connection, source_address):
    return wait_until(
        lambda: set(list_primaries(connection)) - {source_address}, 20, "a second primary"
    ).pop()


def count_keys_after_resharding(cluster, connection):
    wait_until(
        lambda: cluster.get_status()["cluster"]["slots_to_move"] == 0,
        60,
        "the end of the resharding",
    )
    cluster.wait_until_healthy()
    return sum(
        call_checked(Connection(address), "DBSIZE") for address in list_primaries(connection)
    )
