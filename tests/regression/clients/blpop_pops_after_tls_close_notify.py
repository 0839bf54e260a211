"""A node ignores TLS close_notify, so the BLPOP of a client that has closed loses an element.

1. A consumer sends BLPOP over TLS with Python's asyncio, as redis-py's asyncio client does. There
   is no fault.
2. It closes the connection. asyncio sends close_notify, and keeps the TCP connection until the
   server answers.
   The control aborts the TCP connection instead.
3. Two seconds later a producer pushes an element. No consumer exists, so the element must be in the
   list.
"""

import asyncio
import tempfile

from regression.scenario import IS_CONTROL, Cluster, SetupError, run_main
from regression.support.tls_files import (
    connect_with_tls,
    create_client_context,
    create_tls_options,
)


async def push_after_consumer_closed(directory, address):
    host, port = address.rsplit(":", 1)
    producer = connect_with_tls(directory, address)
    _, writer = await asyncio.open_connection(host, int(port), ssl=create_client_context(directory))
    writer.write(b"BLPOP jobs 0\r\n")
    await asyncio.sleep(0.5)
    if "blocked_clients:1" not in producer.call("INFO", "clients"):
        raise SetupError("BLPOP has not blocked")
    writer.transport.abort() if IS_CONTROL else writer.close()
    await asyncio.sleep(2)
    if (reply := producer.call("RPUSH", "jobs", "match-1")) != 1:
        raise SetupError(f"RPUSH got {reply}")
    await asyncio.sleep(0.3)
    writer.transport.abort()
    return producer.call("LRANGE", "jobs", 0, -1)


def main():
    with tempfile.TemporaryDirectory() as directory, Cluster(
        1, "--workers", 1, *create_tls_options(directory)
    ) as cluster:
        cluster.wait_until_healthy()
        elements = asyncio.run(
            push_after_consumer_closed(directory, cluster.get_primary()["address"])
        )
        return (
            elements == ["match-1"],
            f"expected ['match-1'] in the list, which has no consumer; got {elements}",
        )


run_main(main)
