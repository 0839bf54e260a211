"""After a slow script, an endpoint's blocking pop takes an element for a client that has long
closed.

1. Two clients of an endpoint block in BLPOP. Another site's client runs a script that computes for
   seconds.
2. A third client of the endpoint sends a read, which waits for the script. The control sends it to
   the direct address.
3. Both consumers close. Afterwards a client pushes to one queue, and the script ends with a push to
   the other.
4. Both pushes are acknowledged, so both elements must be in their lists.
The longer timeouts only make the order of the steps certain.
"""

import select
import time

from regression.support.endpoint_helpers import CLUSTER_OPTIONS, call_checked, get_endpoint
from regression.scenario import (
    IS_CONTROL,
    NO_REPLY,
    Cluster,
    Connection,
    SetupError,
    run_main,
    wait_until,
)

SCRIPT = "for index = 1, 1e9 do end return redis.call('RPUSH', KEYS[1], 'job')"
QUEUES = ("queue:client", "queue:script")
TIMEOUT_OPTIONS = ("--set", "server.script_timeout=60s", "--set", "server.write_timeout=60s")
# This exceeds the time that a close needs to reach the primary.
CLOSE_DELAY_S = 0.3


def is_shard_busy(address, readers):
    readers.append(Connection(address, 0.2))
    return readers[-1].call("EXISTS", "profile") is NO_REPLY


def main():
    with Cluster(1, *CLUSTER_OPTIONS, *TIMEOUT_OPTIONS) as cluster:
        endpoint, direct_address = get_endpoint(cluster, "b"), cluster.get_primary()["address"]
        observer, script_client, producer = (
            Connection(get_endpoint(cluster, "c"), 90) for _ in range(3)
        )
        consumers = [Connection(endpoint) for _ in QUEUES]
        for consumer, queue in zip(consumers, QUEUES):
            consumer.send("BLPOP", queue, 0)
        wait_until(
            lambda: observer.call("CLIENT", "LIST").count("flags=b") == len(QUEUES),
            20,
            "blocked consumers",
        )

        script_client.send("EVAL", SCRIPT, 1, QUEUES[1])
        readers = []
        wait_until(
            lambda: is_shard_busy(direct_address if IS_CONTROL else endpoint, readers),
            20,
            "the script's start",
        )
        for consumer in consumers:
            consumer.close()
        time.sleep(CLOSE_DELAY_S)
        producer.send("RPUSH", QUEUES[0], "job")
        if select.select([script_client.socket], [], [], 0)[0]:
            raise SetupError(f"the script ended less than {CLOSE_DELAY_S} s after the close")
        replies = [producer.receive(), script_client.receive()]
        if replies != [1, 1]:
            raise SetupError(f"the pushes returned {replies}")
        call_checked(observer, "INCR", "barrier")
        lists = [call_checked(observer, "LRANGE", queue, 0, -1) for queue in QUEUES]
    expected_lists = [["job"], ["job"]]
    return (
        lists == expected_lists,
        f"expected the lists {expected_lists} after their consumers closed; got {lists}",
    )


run_main(main)
