"""A loading copy holds requests, and so their closed connections, while it replays slow records.

1. With data-c1 down, the shard logs three records that are slow to replay. The control's are fast.
2. data-c1 restarts. Until it has loaded, one client after another sends it a GET and closes.
3. None may be refused at a max_clients of 20.
"""

import contextlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from regression.clients.client_helpers import check_reply, hand_over_shard
from regression.scenario import IS_CONTROL, Cluster, Connection, Router, run_main, wait_until

SETTINGS = ("server.max_clients=20", "server.write_timeout=30s", "log.lease_duration=2s")
SCRIPT = "for member = 1, ARGV[1] do redis.call('ZADD', KEYS[1], member % 7919, member) end"


def send_request(address):
    """Returns the reply to a PING, which shows that the worker has seen the earlier disconnects."""
    with contextlib.closing(Connection(address, 30)) as connection:
        reply = connection.call("PING")
        if reply == "PONG":
            connection.socket.settimeout(0.002)
            connection.call("GET", "key")
        return reply


def is_primary_known(address):
    """Returns whether the copy knows its primary. Until then, a request has to wait for that."""
    with contextlib.closing(Connection(address, 30)) as connection:
        return connection.call("GET", "key").startswith("MOVED")


def main():
    options = [word for setting in SETTINGS for word in ("--set", setting)]
    with Cluster(1, "--workers", 1, *options) as cluster:
        hand_over_shard(cluster, "data-a1")
        replicas = cluster.get_status()["shards"][0]["replicas"]
        address = next(copy["address"] for copy in replicas if copy["node"] == "data-c1")
        writer = Router([cluster.get_primary()["address"]], 30)
        check_reply(writer.call("CONFIG", "SET", "script-timeout", 60_000), "OK")
        cluster.run_local("kill", "data-c1")
        for key in range(3):
            check_reply(writer.call("EVAL", SCRIPT, 1, key, 1 if IS_CONTROL else 500_000), None)

        def restart_node():
            cluster.run_local("start", "data-c1")
            cluster.wait_until_healthy()

        replies = Counter()
        with ThreadPoolExecutor() as executor:
            restart = executor.submit(restart_node)
            wait_until(lambda: is_primary_known(address), 60, "the copy on data-c1")
            while not restart.done():
                with contextlib.suppress(ConnectionError):
                    replies[send_request(address)] += 1
            restart.result()
        return (
            "ERR max number of clients reached" not in replies,
            f"expected no refused connection; got {dict(replies)}",
        )


run_main(main)
