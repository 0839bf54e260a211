"""After a forced recovery, replicas never serve the log that the missing member brings back.

1. Stop log-c1. Restart the data nodes eight times, which raises the epoch (the trigger). Write 300
   keys.
2. Kill log-a1, wipe log-b1, restart the other nodes, and run `force-recover --accept-data-loss`.
3. Set `version` to "new", and read it through one READONLY connection to each replica.
4. Delay log-b1 and log-c1 by 100 ms, and start log-a1. Expected: those connections never read an
   earlier value.
"""

import threading
import time

from regression.scenario import IS_CONTROL, Connection, ErrorReply, SetupError, run_main, wait_until
from regression.log.log_faults import DATA_NODES, LogCluster


def record_values(connection, values, deadline):
    while time.monotonic() < deadline:
        if (
            not isinstance(value := connection.call("GET", "version"), ErrorReply)
            and value != values[-1]
        ):
            values.append(value)
        time.sleep(0.001)


def main():
    with LogCluster(1, "--set", "log.lease_duration=1s") as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-c1")
        for _ in range(0 if IS_CONTROL else 8):
            cluster.restart_data_nodes()
        cluster.write_key("version", "discarded")
        cluster.write_keys("discarded", 300)
        cluster.wait_until_replicated()
        cluster.run_local("kill", *DATA_NODES, "log-a1")
        cluster.run_local("wipe", "log-b1")
        cluster.run_local("start", "log-b1", "log-c1", *DATA_NODES)
        if (result := cluster.force_recovery()) is None or result.returncode:
            raise SetupError("the forced recovery failed")
        cluster.write_key("version", "new")
        wait_until(lambda: len(cluster.get_addresses()) == 3, 10, "two replicas")
        connections = [Connection(address) for address in cluster.get_addresses()[1:]]
        for connection in connections:
            connection.call("READONLY")
            wait_until(
                lambda: connection.call("GET", "version") == "new",
                10,
                "the replica to apply the SET",
            )
        cluster.run_local("delay", "log-b1", "log-c1", "--delay-ms", 100)
        histories = [["new"] for _ in connections]
        threads = [
            threading.Thread(target=record_values, args=(connection, values, time.monotonic() + 8))
            for connection, values in zip(connections, histories)
        ]
        for thread in threads:
            thread.start()
        cluster.run_local("start", "log-a1")
        for thread in threads:
            thread.join()
        return (
            all(values == ["new"] for values in histories),
            f"expected only 'new' on each connection, got {histories}",
        )


run_main(main)
