"""A gateway resends an XREAD with `$` that no primary has reported as blocked.

1. The primary data-a1 is paused. The control leaves that out.
2. Two readers send XREAD BLOCK 0 STREAMS ... $ to site b's address, each for its own stream.
3. One writer adds the entry 1-1 through the same address. Another does so through site c's, while
   data-b1 is paused too.
4. Both then add the entry 2-1.
5. The result is each reader's first ID or error code.
"""

import os
import signal

from regression.clients.client_helpers import (
    check_reply,
    get_site_address,
    hand_over_shard,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, ErrorReply, wait_until

KEYS = ("local", "remote")
SETTINGS = ("log.lease_duration=2s", "log.min_lease_duration=2s", "server.write_timeout=30s")


def receive_first_id(reader):
    reply = reader.receive()
    return reply.split()[0] if isinstance(reply, ErrorReply) else reply[0][1][0][0]


def read_during_failover():
    options = [word for setting in SETTINGS for word in ("--set", setting)]
    with Cluster(1, "--workers", 1, *options) as cluster:
        hand_over_shard(cluster, "data-a1")
        pids = {node["name"]: node["pid"] for node in cluster.get_nodes()}
        writers = [Connection(get_site_address(cluster, site), 30) for site in "bc"]
        observer, *readers = (Connection(get_site_address(cluster, "b"), 30) for _ in range(3))
        for writer, key in zip(writers, KEYS):
            check_reply(writer.call("XADD", key, "0-1", "name", "old"), "0-1")
        replica = Connection(
            next(
                copy["address"]
                for copy in cluster.get_status()["shards"][0]["replicas"]
                if copy["node"] == "data-b1"
            )
        )
        replica.call("READONLY")
        wait_until(lambda: replica.call("XLEN", KEYS[-1]) == 1, 30, "the entries on data-b1")
        if not IS_CONTROL:
            cluster.run_local("pause", "data-a1")  # Unlike a signal, this waits for every thread.
        for reader, key in zip(readers, KEYS):
            reader.send("XREAD", "BLOCK", 0, "STREAMS", key, "$")
        wait_until(lambda: observer.call("CLIENT", "LIST").count("cmd=xread") == 2, 30, "XREAD")
        if IS_CONTROL:
            wait_until(lambda: observer.call("CLIENT", "LIST").count("flags=b") == 2, 30, "blocks")
        writers[0].send("XADD", KEYS[0], "1-1", "name", "first")
        os.kill(pids["data-b1"], signal.SIGSTOP)
        check_reply(writers[1].call("XADD", KEYS[1], "1-1", "name", "first"), "1-1")
        os.kill(pids["data-b1"], signal.SIGCONT)
        check_reply(writers[0].receive(), "1-1")
        for writer, key in zip(writers, KEYS):
            check_reply(writer.call("XADD", key, "2-1", "name", "second"), "2-1")
        first_ids = [receive_first_id(reader) for reader in readers]
        os.kill(pids["data-a1"], signal.SIGCONT)
        return first_ids
