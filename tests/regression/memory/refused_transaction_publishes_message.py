"""A transaction whose script is refused for memory gets EXECABORT, and publishes nothing.

At max_memory, a client sends MULTI, a script that stores a match result, PUBLISH and EXEC. The
script gets OOM, but EXEC returns an array, and the subscriber is told of a result that was never
stored. With SET in place of the script, EXEC gets EXECABORT and no message is sent. The control
does not fill the memory.
"""

import os
import time

from regression.scenario import IS_CONTROL, NO_REPLY, Cluster, Connection, SetupError, run_main

SCRIPT = "return redis.call('SET', KEYS[1], ARGV[1])"


def fill_memory(connection):
    refusal_count = 0
    for index in range(100_000):
        reply = connection.call("SET", f"filler:{index}", os.urandom(8000))
        refusal_count = refusal_count + 1 if reply.startswith("OOM") else 0
        if refusal_count == 10:
            return
        if refusal_count:
            time.sleep(0.1)
    raise SetupError("the node did not reach max_memory")


def main():
    with Cluster(1, "--workers", 1, "--set", "data_nodes.max_memory=64MiB") as cluster:
        cluster.wait_until_healthy()
        address = cluster.get_primary()["address"]
        client, subscriber = Connection(address, 10), Connection(address, 2)
        subscriber.call("SUBSCRIBE", "results")
        if not IS_CONTROL:
            fill_memory(client)
        for command in [
            ("MULTI",),
            ("EVAL", SCRIPT, 1, "match:1", "won"),
            ("PUBLISH", "results", "match:1"),
        ]:
            client.call(*command)
        reply = client.call("EXEC")
        is_published = subscriber.receive() is not NO_REPLY
        value = client.call("GET", "match:1")
        if not IS_CONTROL and value is not None:
            raise SetupError("the script was not refused")
        return (
            value == "won" or not is_published,
            f"expected no message without a write; got {value!r} and {is_published=}, "
            f"and EXEC returned {str(reply)[:70]}",
        )


run_main(main)
