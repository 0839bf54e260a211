"""A blocking command returns nil only if its key was empty until its timeout.

1. Clients block on the primary in XREAD and BLPOP, with timeouts from 1.0 s to 2.5 s. Each has its
   own key.
2. The primary's site is isolated. The control isolates nothing.
3. A producer fills every key on the new primary, and gets the acknowledgement.
A command whose timeout ended over 50 ms after that must return the element or an error, but not
nil.
"""

import time

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    Connection,
    ErrorReply,
    SetupError,
    run_main,
    wait_until,
)


TIMEOUTS_MS = range(1000, 2500, 25)
MARGIN_S = 0.05
ROUND_COUNT = 3


def find_wrong_timeouts(cluster, round_index):
    """Returns (command name, seconds from the acknowledgement to its timeout) for each wrong
    nil.
    """
    primary = cluster.get_primary()
    connections = [
        Connection(address)
        for address in cluster.get_addresses()
        if IS_CONTROL or address != primary["address"]
    ]
    consumers, writes = [], []
    for timeout_ms in TIMEOUTS_MS:
        stream, queue = (f"{{{round_index}}}{name}{timeout_ms}" for name in ("stream", "queue"))
        writes += [("XADD", stream, "1-1", "field", "value"), ("RPUSH", queue, "element")]
        for command in [
            ("XREAD", "BLOCK", timeout_ms, "STREAMS", stream, 0),
            ("BLPOP", queue, timeout_ms / 1000),
        ]:
            consumers.append(
                (command[0], time.monotonic() + timeout_ms / 1000, Connection(primary["address"]))
            )
            consumers[-1][2].send(*command)
    time.sleep(0.7)
    if not IS_CONTROL:
        cluster.run_local("isolate", primary["node"][-2])
    producer = wait_until(
        lambda: next(
            (
                connection
                for connection in connections
                if connection.call("SET", "probe", 1) == "OK"
            ),
            None,
        ),
        10,
        "a new primary",
    )
    for command in [("MULTI",), *writes, ("EXEC",)]:
        producer.send(*command)
    if isinstance(reply := [producer.receive() for _ in range(len(writes) + 2)][-1], ErrorReply):
        raise SetupError(f"the producer got {reply}")
    acknowledgement_time = time.monotonic()
    wrong = [
        (name, round(deadline - acknowledgement_time, 2))
        for name, deadline, connection in consumers
        if connection.receive() is None and deadline > acknowledgement_time + MARGIN_S
    ]
    cluster.run_local("heal")
    return wrong


def main():
    with Cluster(1) as cluster:
        for round_index in range(ROUND_COUNT):
            cluster.wait_until_healthy()
            if wrong := find_wrong_timeouts(cluster, round_index):
                return (
                    False,
                    (
                        f"expected the element or an error; {len(wrong)} commands got nil, "
                        f"with timeouts up to this many seconds after the write: {wrong[-2:]}"
                    ),
                )
        return True, "no command got nil after its key was filled"


run_main(main)
