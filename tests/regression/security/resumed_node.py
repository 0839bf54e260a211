"""A revocation holds on every node once it is acknowledged, also on one that was paused.

1. The user `game` has connections to a replica and to its site address.
2. Suspend that data node, with its clocks stopped. In the control, its clocks keep running.
3. Delete the user through another site. After the acknowledgement, write `secret`.
4. The user's connections send reads, writes, INFO and Pub/Sub commands, and the node resumes.
   None may succeed.
5. The user's subscribers and its blocked XREAD must get nothing from after the acknowledgement.
"""

import os
import signal
import time

from regression.support.cluster_helpers import (
    Clocks,
    SmallCluster,
    call_checked,
    get_site,
    get_site_address,
)
from regression.scenario import IS_CONTROL, Connection, ErrorReply


def delete_user_during_suspension(isolates_site=False, kills_log_node=False, resume_delay_s=0):
    with Clocks() as clocks, SmallCluster(1, "log.lease_duration=1s") as cluster:
        shard = cluster.get_status()["shards"][0]
        replica, administrator = shard["replicas"][-1], Connection(shard["primary"]["address"], 30)
        site_address, pid = get_site_address(get_site(replica["node"])), cluster.get_pid(
            replica["node"]
        )
        call_checked(administrator, "ACL", "SETUSER", "game", "on", ">revoked", "~*", "&*", "+@all")
        call_checked(administrator, "SET", "key", "old")
        requests = [
            (replica["address"], "GET", "key"),
            (site_address, "GET", "secret"),
            (site_address, "SET", "written", 1),
            (replica["address"], "PUBLISH", "channel", 1),
            (replica["address"], "INFO"),
            (replica["address"], "MEMORY", "STATS"),
            (replica["address"], "PUBSUB", "CHANNELS"),
            (site_address, "SUBSCRIBE", "channel"),
        ]
        connections = [Connection(request[0]) for request in requests]
        waiting_requests = [
            (replica["address"], "SUBSCRIBE", "secrets"),
            (site_address, "SUBSCRIBE", "__keyevent@0__:xadd"),
            (replica["address"], "XREAD", "BLOCK", 0, "STREAMS", "stream", 0),
        ]
        waiters = [Connection(request[0]) for request in waiting_requests]
        for connection in connections + waiters:
            call_checked(connection, "AUTH", "game", "revoked")
        call_checked(administrator, "CONFIG", "SET", "notify-keyspace-events", "EA")
        for waiter, request in zip(waiters[:2], waiting_requests):
            call_checked(waiter, *request[1:])
        call_checked(waiters[2], "READONLY")
        waiters[2].send(*waiting_requests[2][1:])
        call_checked(connections[0], "READONLY")
        call_checked(connections[2], "SET", "other", 1)
        time.sleep(1)
        os.kill(pid, signal.SIGSTOP)
        if not IS_CONTROL:
            clocks.stop_clocks(replica["node"])
        if isolates_site:
            cluster.run_local("isolate", get_site(replica["node"]))
        if kills_log_node:
            cluster.run_local("kill", f"log-{get_site(replica['node'])}1")
        time.sleep(3)  # Until its log connections time out, the deletion would reach its sockets.
        call_checked(administrator, "ACL", "DELUSER", "game")
        call_checked(administrator, "SET", "secret", "newer")
        call_checked(administrator, "XADD", "stream", "*", "secret", "newer")
        for publisher in (administrator, Connection(shard["replicas"][0]["address"], 30)):
            call_checked(publisher, "PUBLISH", "secrets", "newer")
        for connection, request in zip(connections, requests):
            connection.send(*request[1:])
        if not IS_CONTROL:
            clocks.resume_clocks(replica["node"])
        time.sleep(resume_delay_s)
        os.kill(pid, signal.SIGCONT)
        replies = [connection.receive() for connection in connections + waiters]
        time.sleep(1)
        is_written = call_checked(administrator, "EXISTS", "written")
    return (
        all(isinstance(reply, ErrorReply) for reply in replies) and not is_written,
        "expected refusals; "
        + "; ".join(
            f"{' '.join(request[1:3])} got {str(reply)[:20]!r}"
            for request, reply in zip(requests + waiting_requests, replies)
        )
        + f"; the SET was {'applied' if is_written else 'not applied'}",
    )
