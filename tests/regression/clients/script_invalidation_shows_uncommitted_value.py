"""No message depends on an uncommitted write, also not the key names in an invalidation.

1. Pause the log nodes of two sites. Client A sets a pointer to "uncommitted".
2. Tracking client B runs a script that reads the pointer and writes the key that it names.
   In the control, B tracks with NOLOOP.
3. Kill the primary and all log nodes, and start the two paused ones, which lack both writes.
   Force the recovery if the status says that the shard waits for the third.
4. Expected: B has received no push with "uncommitted", a value that the log never committed.
"""

import time

from regression.clients.client_helpers import PushConnection, check_reply
from regression.scenario import (
    IS_CONTROL,
    Connection,
    ErrorReply,
    HealthyCluster,
    Router,
    run_keelkv,
    run_main,
)

SCRIPT = "return redis.call('INCR', '{p}:score:' .. redis.call('GET', KEYS[1]))"


def main():
    with HealthyCluster(1, "--workers", 1, "--set", "log.lease_duration=2s") as cluster:
        primary, addresses = cluster.get_primary(), cluster.get_addresses()
        site = cluster.get_nodes(name=primary["node"])[0]["site"]
        log_nodes = cluster.get_nodes(role="log")
        remote_names = [node["name"] for node in log_nodes if node["site"] != site]
        writer, tracker = Connection(primary["address"]), PushConnection(primary["address"])
        check_reply(writer.call("SET", "{p}:pointer", "committed"), "OK")
        check_reply(tracker.call("CLIENT", "TRACKING", "ON", *["NOLOOP"][:IS_CONTROL]), "OK")
        cluster.run_local("pause", *remote_names)
        time.sleep(0.1)
        writer.send("SET", "{p}:pointer", "uncommitted")
        time.sleep(0.1)
        tracker.send("EVAL", SCRIPT, 1, "{p}:pointer")
        push = tracker.get_push(0.5)
        cluster.run_local("kill", primary["node"], *(node["name"] for node in log_nodes))
        time.sleep(0.5)
        for name in remote_names:
            cluster.run_local("start", name)
        router = Router(addresses)
        if isinstance(router.call("GET", "{p}:pointer", deadline_s=10), ErrorReply):
            # The copies have lost their connections during the pause, so they trust no restart.
            problems = cluster.get_status()["problems"]
            assert "nothing proves that the log" in str(problems), problems
            address = ",".join(addresses[1:])
            run_keelkv("cluster", "force-recover", "--address", address, "--accept-data-loss")
        check_reply(router.call("GET", "{p}:pointer", deadline_s=40), "committed")
        return (
            "uncommitted" not in str(push),
            f"expected no push with the value of a write that never committed; got {push}",
        )


run_main(main)
