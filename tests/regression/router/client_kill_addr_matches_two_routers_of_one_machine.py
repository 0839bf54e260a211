"""The address in CLIENT LIST identifies one connection, and CLIENT KILL ADDR closes only that one.

1. Start two routers on one machine.
2. Connect one client to each from the same source port.
3. Read the first client's address from CLIENT LIST, and send CLIENT KILL ADDR with it.
4. The second client must still be connected.
The control uses two source ports.
"""

import socket

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_main, wait_until

KNOWN_ISSUE = "clients of two routers on one machine can have the same address"
IS_SOAK = True
SOURCE_PORT = 21000


class BoundConnection(Connection):
    def __init__(self, address, source_port):
        host, port = address.rsplit(":", 1)
        self.socket = socket.socket()
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.socket.settimeout(10)
        self.socket.bind((host, source_port))
        self.socket.connect((host, int(port)))
        self.stream = self.socket.makefile("rb")


def find_client_address(connection, name):
    for line in connection.call("CLIENT", "LIST").splitlines():
        fields = dict(field.partition("=")[::2] for field in line.split())
        if fields.get("name") == name:
            return fields["addr"]
    return None


def main():
    with Cluster(1, "--routers", "standalone") as cluster:
        status = cluster.get_status()
        clients = []
        for index, router in enumerate(status["routers"][:2]):
            wait_until(
                lambda: Connection(router["address"]).call("PING") == "PONG",
                60,
                "the router's endpoint",
            )
            clients.append(BoundConnection(router["address"], SOURCE_PORT + index * IS_CONTROL))
            if (reply := clients[-1].call("CLIENT", "SETNAME", f"client-{index}")) != "OK":
                raise SetupError(f"CLIENT SETNAME returned {reply!r}")
        operator = Connection(status["sites"][2]["standalone_endpoints"][0], 30)
        addresses = [
            wait_until(
                lambda: find_client_address(operator, f"client-{index}"), 30, "the client's entry"
            )
            for index in range(2)
        ]
        killed_count = operator.call("CLIENT", "KILL", "ADDR", addresses[0])
        if not isinstance(killed_count, int):
            raise SetupError(f"CLIENT KILL returned {killed_count!r}")
        try:
            reply = clients[1].call("PING")
        except OSError as error:
            reply = repr(error)
    return (
        killed_count == 1 and reply == "PONG",
        (
            "expected 1 closed client and PONG for the other router's client; CLIENT LIST has"
            f" {addresses}, CLIENT KILL ADDR closed {killed_count}, and PING got {reply!r}"
        ),
    )


run_main(main)
