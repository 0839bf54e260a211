"""A pop that has used a part of its timeout gets UNBLOCKED when its slot moves, not MOVED.

Clients of a direct and of a site address block on a key, whose slot then moves. Commands without a
timeout, and those that keep their element on the server, still get MOVED. The control omits the
resharding, and ends the commands with CLIENT UNBLOCK.
"""

from regression.clients.client_helpers import check_reply, get_site_address, hand_over_shard
from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_keelkv, run_main

# The slot of {a}, 15495, moves to the second shard.
ERROR_CODES = {
    ("BLPOP", "{a}list", 100): "UNBLOCKED",
    ("BZMPOP", 100, 1, "{a}set", "MIN"): "UNBLOCKED",
    ("BLPOP", "{a}list", 0): "MOVED",
    ("BLMOVE", "{a}list", "{a}other", "LEFT", "LEFT", 100): "MOVED",
}


def main():
    with HealthyCluster(1, "--workers", 1, "--set", "log.lease_duration=5s") as cluster:
        hand_over_shard(cluster, "data-a1")
        results = []
        for address in (cluster.get_primary()["address"], get_site_address(cluster, "b")):
            for request, code in ERROR_CODES.items():
                connection = Connection(address, 30)
                results.append((address, connection, connection.call("CLIENT", "ID"), code))
                connection.send(*request)
        shard_count = 1 if IS_CONTROL else 2
        run_keelkv("cluster", "reshard", "--address", cluster.address, "--shards", shard_count)
        if IS_CONTROL:
            for address, _, client_id, _ in results:
                check_reply(Connection(address).call("CLIENT", "UNBLOCK", client_id), 1)
        actual = [str(connection.receive()).split()[0] for _, connection, _, _ in results]
    expected = ["None" if IS_CONTROL else code for *_, code in results]
    return actual == expected, f"expected {expected}; got {actual}"


run_main(main)
