"""A replica shows only committed state, and no key expires before its deadline.

1. Two shards have keys with a lifetime of 4 s. `cluster reshard` moves the slots of shard 1 to
   shard 0.
2. The route from shard 0's primary to shard 1's fails when shard 0 has just taken over some slots.
   This is retried until it hits. The control cuts no route.
3. A client removes the deadline of a moved key with PERSIST, on its new primary.
4. After READONLY, one connection to a replica of shard 1 reads the key until after the former
   deadline.
It must get the value or an error, but never nil.
"""

import binascii
import itertools
import random
import subprocess
import time

from regression.scenario import EXECUTABLE, IS_CONTROL, Cluster, Connection, run_keelkv, run_main


LIFETIME_MS = 4000
# Each range of 64 slots has one key.
KEYS = list(
    {
        binascii.crc_hqx(key.encode(), 0) % 16384 // 64: key
        for key in map("session{}".format, range(5000))
    }.values()
)


def call_for_each_key(connection, name, *arguments):
    for key in KEYS:
        connection.send(name, key, *arguments)
    return {key: connection.receive() for key in KEYS}


def connect_to_replica(shard, excluded_site):
    connection = Connection(
        next(copy["address"] for copy in shard["replicas"] if copy["node"][-2] != excluded_site)
    )
    connection.call("READONLY")
    return connection


def read_renewed_key(cluster):
    """Returns (key, the replica's distinct replies, the primary's reply), or None if no cut has hit
    a move.
    """
    target, source = cluster.get_status()["shards"]
    target_site, source_site = target["primary"]["node"][-2], source["primary"]["node"][-2]
    target_primary, source_primary = (
        Connection(shard["primary"]["address"]) for shard in (target, source)
    )
    replica = connect_to_replica(source, target_site)
    reshard = subprocess.Popen(
        [EXECUTABLE, "cluster", "reshard", "--shards", "1", "--address", cluster.address],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    while reshard.poll() is None and target_site != source_site:
        if (
            "OK"
            not in call_for_each_key(source_primary, "SET", "value", "PX", LIFETIME_MS).values()
        ):
            break
        deadline = time.monotonic() + LIFETIME_MS / 1000
        time.sleep(random.uniform(0, 0.3))
        if not IS_CONTROL:
            cluster.run_local(
                "isolate", target_site, "--from", source_site, "--direction", "outbound"
            )
        time.sleep(0.3)
        # The source redirects the keys of a finished move. It answers for the others, or refuses
        # them.
        frozen_keys = {
            key
            for key, reply in call_for_each_key(replica, "GET").items()
            if not str(reply).startswith("MOVED")
        }
        for key, reply in call_for_each_key(target_primary, "PERSIST").items():
            if reply == 1 and (key in frozen_keys or IS_CONTROL):
                observed = []
                while time.monotonic() < deadline + 1:
                    observed.append(replica.call("GET", key))
                    time.sleep(0.02)
                return (
                    key,
                    [reply for reply, _ in itertools.groupby(observed)],
                    target_primary.call("GET", key),
                )
        cluster.run_local("heal")
    reshard.wait()
    return None


def main():
    with Cluster(2, "--site-delay-ms", 20) as cluster:
        deadline = time.monotonic() + 100
        while time.monotonic() < deadline:
            cluster.wait_until_healthy()
            if result := read_renewed_key(cluster):
                key, replies, stored_value = result
                return (
                    None not in replies,
                    (
                        f"expected 'value' or an error for {key}; the replica replied {replies}, "
                        f"and then the primary {stored_value!r}"
                    ),
                )
            run_keelkv("cluster", "reshard", "--shards", 2, "--address", cluster.address)
        return True, "for 100 s, the source's replica redirected every key that the target owned"


run_main(main)
