"""No request of a finished restore deletes the token of a later acknowledged write.

1. A payment with a token follows the time to which `keelkv restore --replace` returns the cluster.
2. A proxy delays the first connection that carries a TOKENDEL. The tool repeats the request on a
   new connection, and exits with 0.
3. The client sends the undone payment again, which applies. Then the delayed bytes arrive.
4. Another resend must not apply.
The control delivers the bytes before step 3.
"""

import contextlib
import socket
import threading
import time

from regression.backup.backup_helpers import Archive, call_checked, create_router, mark_time
from regression.scenario import IS_CONTROL, Cluster, SetupError, run_main


TARGET_PORT, PROXY_PORT = 7000, 8999


class DelayingProxy:
    """Stands for the network between the tool and the primary, so it puts its own port into the
    topology.
    """

    def __init__(self):
        self.has_delayed, self.may_deliver = threading.Event(), threading.Event()
        self.listener = socket.create_server(("127.0.0.1", PROXY_PORT))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, server = self.listener.accept()[0], socket.create_connection(
                ("127.0.0.1", TARGET_PORT)
            )
            threading.Thread(
                target=self.forward_requests, args=(client, server), daemon=True
            ).start()
            threading.Thread(
                target=self.forward_replies, args=(server, client), daemon=True
            ).start()

    def forward_requests(self, client, server):
        with contextlib.suppress(OSError):
            while data := client.recv(65536):
                if b"TOKENDEL" in data and not self.has_delayed.is_set():
                    self.has_delayed.set()
                    self.may_deliver.wait()
                server.sendall(data)
            server.shutdown(socket.SHUT_WR)

    def forward_replies(self, server, client):
        with contextlib.suppress(OSError):
            while data := server.recv(65536):
                for port in (TARGET_PORT, TARGET_PORT + 300, TARGET_PORT + 600):
                    data = data.replace(b":%d\r\n" % port, b":%d\r\n" % PROXY_PORT)
                client.sendall(data)


PAYMENT = ["IDEMPOTENT", "{player}:payment", "DECRBY", "{player}:gold", 10]


def main():
    with Cluster(1, "--set", "log.lease_duration=2s") as cluster, Archive(cluster) as archive:
        router = create_router(cluster)
        call_checked(router, "SET", "{player}:gold", 100)
        restore_time = mark_time()
        call_checked(router, *PAYMENT)
        archive.run_backup_once()
        proxy = DelayingProxy()
        result = archive.repair(f"127.0.0.1:{PROXY_PORT}", restore_time, check=False)
        if not proxy.has_delayed.is_set():
            raise SetupError(f"the proxy saw no TOKENDEL: {result.stderr.strip()[-200:]}")
        if result.returncode != 0:
            return True, f"the restore failed with exit status {result.returncode}"
        if IS_CONTROL:
            proxy.may_deliver.set()
            time.sleep(1)
        first_reply = call_checked(router, *PAYMENT)
        proxy.may_deliver.set()
        time.sleep(1)
        second_reply = call_checked(router, *PAYMENT)
    return (
        first_reply == second_reply == 90,
        f"expected 90 for both sends of one payment; got {first_reply} and {second_reply}",
    )


run_main(main)
