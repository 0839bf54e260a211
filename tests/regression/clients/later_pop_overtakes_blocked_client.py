"""A later LPOP takes a blocked client's element if the list has a short lifetime.

1. A client blocks in BLPOP.
2. Another pipelines a transaction of RPUSH and PEXPIRE 900, then LPOP.
   The control sets an hour.
3. As in Valkey, the blocked client must get the element.
"""

from regression.clients.client_helpers import send_pipeline
from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main, wait_until

SETTINGS = ["--set", "log.lease_duration=5s", "--set", "server.write_timeout=20s"]


def main():
    with HealthyCluster(1, "--workers", 1, *SETTINGS) as cluster:
        blocked, writer = (Connection(cluster.get_primary()["address"], 30) for _ in range(2))
        blocked.send("BLPOP", "jobs", 0)
        wait_until(lambda: "blocked_clients:1" in writer.call("INFO", "clients"), 30, "BLPOP")
        block = [("RPUSH", "jobs", "job"), ("PEXPIRE", "jobs", 3_600_000 if IS_CONTROL else 900)]
        requests = [("MULTI",), *block, ("EXEC",), ("LPOP", "jobs")]
        send_pipeline(writer, *requests)
        reply = [writer.receive() for _ in requests][-1]
    return reply is None, f"expected no element for LPOP; got {reply!r}"


run_main(main)
