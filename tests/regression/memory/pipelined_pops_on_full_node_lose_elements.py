"""Pops that drain a full node return their elements, or are refused and leave them. No fault is
injected.

1. With max_memory = 256 MiB, push 400 elements of 100 KB.
2. Fill the memory until SET gets OOM (the trigger).
3. Eight clients of a router each send one pipeline of 50 LPOP, and read the replies at once.
4. Expected: the returned and the remaining elements add up to 400.
"""

from concurrent.futures import ThreadPoolExecutor

from regression.scenario import IS_CONTROL, NO_REPLY, Cluster, Connection, ErrorReply, run_main
from regression.support.queue_helpers import (
    QUEUE_KEY,
    fill_until_refused,
    get_router_address,
    push_elements,
    read_queue_length,
)

IS_SOAK = True
CLIENT_COUNT, PIPELINE_LENGTH, ELEMENT_BYTES = 8, 50, 100_000
PIPELINE = (
    b"*2\r\n$4\r\nLPOP\r\n$%d\r\n%s\r\n" % (len(QUEUE_KEY), QUEUE_KEY.encode()) * PIPELINE_LENGTH
)


def read_outcomes(connection):
    outcomes = []
    while len(outcomes) < PIPELINE_LENGTH and NO_REPLY not in outcomes:
        reply = connection.receive()
        if isinstance(reply, ErrorReply):
            outcomes.append(reply if reply is NO_REPLY else reply.split()[0])
        else:
            is_complete = reply and len(reply.encode(errors="surrogateescape")) == ELEMENT_BYTES
            outcomes.append("element" if is_complete else "incomplete")
    return outcomes


def main():
    element_count = CLIENT_COUNT * PIPELINE_LENGTH
    with Cluster(
        1,
        "--workers",
        1,
        "--routers",
        "cluster",
        "--set",
        "data_nodes.max_memory=256MiB",
        "--set",
        "log.lease_duration=2s",
        "--set",
        "server.write_timeout=20s",
    ) as cluster:
        cluster.wait_until_healthy()
        primary = cluster.get_primary()
        producer = Connection(primary["address"], 30)
        push_elements(producer, element_count, ELEMENT_BYTES)
        if not IS_CONTROL:
            fill_until_refused(producer, 200_000, 2)
        address = get_router_address(cluster, primary["node"][5])
        connections = [Connection(address, 30) for _ in range(CLIENT_COUNT)]
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            futures = [pool.submit(read_outcomes, connection) for connection in connections]
            for connection in connections:
                connection.socket.sendall(PIPELINE)
            outcomes = [outcome for future in futures for outcome in future.result()]
        lost_count = (
            element_count - outcomes.count("element") - read_queue_length(primary["address"])
        )
    counts = {outcome: outcomes.count(outcome) for outcome in set(outcomes)}
    return lost_count == 0, f"expected no lost element, got {lost_count}; replies: {counts}"


run_main(main)
