"""The tests of clock faults prove nothing unless the shim really changes a node's clocks."""

import time

from harness.info import read_info


def test_shim_shifts_and_stops_the_clocks_of_one_node(start_cluster):
    cluster = start_cluster(has_clock_shim=True)
    clocks = cluster.get_clocks(cluster.get_shard()["replicas"][0]["node"])
    with cluster.connect_to_replica() as replica, cluster.connect_to_primary() as primary:
        clocks.wall.shift_by(3600)
        clocks.wall.stop()
        clocks.elapsed.shift_by(7200)
        assert int(read_info(replica)["server_time_usec"]) == clocks.wall.read_nanoseconds() // 1000
        assert int(read_info(replica)["uptime_in_seconds"]) >= 7200
        assert int(read_info(primary)["server_time_usec"]) <= time.time() * 1e6
        clocks.wall.reset()
        assert int(read_info(replica)["server_time_usec"]) <= time.time() * 1e6
