"""A live migration gives a function library to every shard, although a node reports only one.

1. A cluster has two shards. A mock reports that the first has all slots, as does a node that was
   cut off before a resharding. In the control it reports the current topology.
2. A live migration starts with the mock's address, and asks the known nodes in turn.
3. The source's library changes seven times, once for each node that the import knows.
4. Both shards must get each version.
"""

import contextlib
import socket
import threading

from regression.migration.sources import LIBRARY, Scenario, call_once
from regression.scenario import IS_CONTROL, poll_until, run_main, wait_until

MOCK_PORT = 6399


def encode_reply(value):
    if isinstance(value, list):
        return f"*{len(value)}\r\n" + "".join(map(encode_reply, value))
    return f":{value}\r\n" if isinstance(value, int) else f"${len(value)}\r\n{value}\r\n"


def report_topology(connection, rows):
    """Answers each request with `rows`. The import sends this address only CLUSTER SLOTS."""
    with contextlib.suppress(OSError), connection:
        while connection.recv(4096):
            connection.sendall(encode_reply(rows).encode())


def run_mock(listener, rows):
    while True:
        arguments = (listener.accept()[0], rows)
        threading.Thread(target=report_topology, args=arguments, daemon=True).start()


def main():
    with Scenario(2) as scenario:
        scenario.cluster.wait_until_healthy()
        rows = scenario.target.call("CLUSTER", "SLOTS")
        rows = rows if IS_CONTROL else [[0, 16383, *rows[0][2:]]]
        listener = socket.create_server(("127.0.0.1", MOCK_PORT))
        threading.Thread(target=run_mock, args=(listener, rows), daemon=True).start()
        source = scenario.start_server()
        scenario.cluster.address = f"127.0.0.1:{MOCK_PORT}"
        scenario.start_import(source).wait_until_following()

        def get_versions():
            primaries = scenario.list_primaries()
            return [call_once(address, "FCALL_RO", "version", 0) for address in primaries]

        for version in range(1, 8):
            source.call("FUNCTION", "LOAD", "REPLACE", LIBRARY % version)
            wait_until(lambda: version in get_versions(), 60, f"version {version}")
            if not poll_until(lambda: get_versions() == [version, version], 30):
                return False, f"expected version {version} on both shards, got {get_versions()}"
        return True, "both shards got every version"


run_main(main)
