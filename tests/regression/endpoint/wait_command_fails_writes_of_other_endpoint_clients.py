"""WAIT on an endpoint stalls the other clients of its shard, and their writes end as UNCERTAIN.

1. One replica is slow: its traffic with the other sites is delayed by 150 ms. The primary and the
   log are healthy.
2. 16 connections of an endpoint each send `WAIT 2 10000`. The control sends PING instead.
3. After each of those, another connection of that endpoint sends one INCR.
4. Each INCR must succeed, as it does on a site address, because it does not depend on any replica.
"""

import time

from regression.scenario import IS_CONTROL, Cluster, Connection, ErrorReply, SetupError, run_main

PAIR_COUNT = 16
REPLICA_DELAY_MS = 150
SEND_INTERVAL_S = 0.01


def connect_with_write(address, key):
    connection = Connection(address, timeout_s=40)
    if isinstance(reply := connection.call("INCR", key), ErrorReply):
        raise SetupError(f"INCR {key} got {reply}")
    return connection


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        status = cluster.get_status()
        primary_site = cluster.get_nodes(name=status["shards"][0]["primary"]["node"])[0]["site"]
        address = next(site for site in status["sites"] if site["name"] == primary_site)[
            "cluster_endpoints"
        ][0]
        pairs = [
            (
                connect_with_write(address, f"waiter:{index}"),
                connect_with_write(address, f"writer:{index}"),
            )
            for index in range(PAIR_COUNT)
        ]
        cluster.run_local(
            "delay", status["shards"][0]["replicas"][0]["node"], "--delay-ms", REPLICA_DELAY_MS
        )
        connect_with_write(address, "unreplicated")

        start_time = time.monotonic()
        for index, (waiter, writer) in enumerate(pairs):
            waiter.send(*(["PING"] if IS_CONTROL else ["WAIT", 2, 10000]))
            time.sleep(SEND_INTERVAL_S)
            writer.send("INCR", f"writer:{index}")
            time.sleep(SEND_INTERVAL_S)
        write_errors = [
            reply for _, writer in pairs if isinstance(reply := writer.receive(), ErrorReply)
        ]
        duration_s = time.monotonic() - start_time
        wait_errors = [
            reply for waiter, _ in pairs if isinstance(reply := waiter.receive(), ErrorReply)
        ]
        return (
            not write_errors,
            (
                f"expected no failed INCR, got {len(write_errors)} of {PAIR_COUNT} and"
                f" {len(wait_errors)} failed WAITs, within {duration_s:.1f} s: {write_errors[:1]}"
            ),
        )


run_main(main)
