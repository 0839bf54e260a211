"""MONITOR shows the commands of an endpoint's first transaction twice, although they execute once.

1. Start MONITOR on the primary's direct address.
2. As the first request of an endpoint for that shard, send MULTI, INCR and EXEC. Then send a
   marker.
3. MONITOR must show one INCR before the marker.
The control sends a GET first.
"""

from regression.scenario import IS_CONTROL, NO_REPLY, Cluster, Connection, SetupError, run_main

KNOWN_ISSUE = "monitor shows endpoint transaction twice"
IS_SOAK = True


def main():
    with Cluster(1, "--workers", "1") as cluster:
        monitor = Connection(cluster.get_primary()["address"], 30)
        monitor.call("MONITOR")
        connection = Connection(cluster.get_status()["sites"][1]["standalone_endpoints"][0], 30)
        if IS_CONTROL:
            connection.call("GET", "other")
        replies = [
            connection.call(*request)
            for request in (["MULTI"], ["INCR", "gold"], ["EXEC"], ["GET", "marker"])
        ]
        if replies[2] != [1]:
            raise SetupError(f"EXEC returned {replies[2]!r}")
        commands = []
        while '"marker"' not in (line := monitor.receive()):
            if line is NO_REPLY:
                raise SetupError("MONITOR did not show the marker")
            commands.append(line.split('"')[1])
    return commands.count("INCR") == 1, f"expected one INCR in MONITOR, got {commands}"


run_main(main)
