"""A later LPOP takes the element of a blocked BLMOVE whose destination expires soon.

1. A client blocks in BLMOVE. Its destination gets a lifetime of 900 ms, or an hour in the control.
2. Another client pipelines RPUSH and LPOP of the source.
3. As in Valkey, the blocked client must get the element.
"""

from regression.clients.client_helpers import check_reply, send_pipeline
from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main, wait_until

KNOWN_ISSUE = "a blocked command that waits for a clock sample does not hold its key"
SETTINGS = ["--set", "log.lease_duration=5s", "--set", "server.write_timeout=20s"]
IS_RACE_DEPENDENT = True


def main():
    with HealthyCluster(1, "--workers", 1, *SETTINGS) as cluster:
        blocked, writer = (Connection(cluster.get_primary()["address"], 30) for _ in range(2))
        blocked.send("BLMOVE", "jobs", "{jobs}taken", "LEFT", "LEFT", 0)
        wait_until(lambda: "blocked_clients:1" in writer.call("INFO", "clients"), 30, "BLMOVE")
        check_reply(writer.call("RPUSH", "{jobs}taken", "earlier"), 1)
        check_reply(writer.call("PEXPIRE", "{jobs}taken", 3_600_000 if IS_CONTROL else 900), 1)
        requests = [("RPUSH", "jobs", "job"), ("LPOP", "jobs")]
        send_pipeline(writer, *requests)
        reply = [writer.receive() for _ in requests][-1]
    return reply is None, f"expected no element for LPOP; got {reply!r}"


run_main(main)
