"""A slow fan-out gets an error after slot moves, also if another client of its host was refused.

1. One slow client sends FLUSHALL to shard 1. Another sends FLUSHDB to shard 0, whose node restarts.
2. Reshard from three shards to four.
3. A third client gets a refusal of each command from shard 0, and repeats it. The control does not.
4. Each slow client continues on its old connection to shard 2, which must refuse it.
"""

from regression.support.cluster_helpers import SmallCluster, call_checked, get_site_address
from regression.scenario import IS_CONTROL, Connection, run_main, wait_until


def connect_to_shard(site, slot):
    """Returns a connection to the copy in `site` of the shard that has `slot`."""
    seed_address = get_site_address(site)
    first_port = int(seed_address.split(":")[1])

    def find_port():
        for first, last, (_, port, *_) in Connection(seed_address).call("CLUSTER", "SLOTS"):
            if first <= slot <= last and 0 <= port - first_port < 4:
                return port
        return None

    connection = Connection(f"127.0.0.1:{wait_until(find_port, 30, 'a gateway')}", 30)
    wait_until(lambda: connection.call("RANDOMKEY") is None, 30, "a primary")
    return connection


def main():
    with SmallCluster(3, "log.lease_duration=1s") as cluster:
        last_connections = {"FLUSHDB": connect_to_shard("b", 12000)}
        call_checked(connect_to_shard("a", 0), "FLUSHDB")
        cluster.restart_node("data-a1")
        last_connections["FLUSHALL"] = connect_to_shard("b", 12000)
        call_checked(connect_to_shard("b", 8000), "FLUSHALL")
        first_connections = {command: connect_to_shard("b", 0) for command in last_connections}
        cluster.run_cluster("reshard", "--shards", 4)
        # The repetition returns only when the node of site b has the final map.
        call_checked(Connection(get_site_address("b"), 30), "KEELKV", "RESHARD", 4)
        cluster.wait_until_healthy()
        replies = {}
        for command, connection in last_connections.items():
            for _ in range(0 if IS_CONTROL else 2):
                first_connections[command].call(command)
            replies[command] = connection.call(command)[:20]
    return "OK" not in replies.values(), f"expected two refusals, got {replies}"


run_main(main)
