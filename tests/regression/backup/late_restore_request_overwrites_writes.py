"""No request of a finished restore undoes a later acknowledged write.

1. `keelkv restore` runs through a proxy, which delays the first connection that carries a RESTORE.
2. The tool times out, repeats the request on a new connection, and exits with 0.
3. A client overwrites the key, and the write is acknowledged. Then the delayed bytes arrive, as
   after a TCP retransmission.
4. The key must have the client's value.
The control delivers the bytes before the client writes.
"""

import contextlib
import socket
import threading
import time

from regression.backup.backup_helpers import Archive, call_checked, create_router
from regression.scenario import IS_CONTROL, Cluster, SetupError, run_main


TARGET_PORT, PROXY_PORT = 9000, 8999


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
                if b"RESTORE" in data and not self.has_delayed.is_set():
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


def main():
    with Cluster(1) as cluster, Archive(cluster) as archive, Cluster(
        1, base_port=TARGET_PORT
    ) as target:
        call_checked(create_router(cluster), "SET", "gold", "archived")
        archive.run_backup_once()
        proxy = DelayingProxy()
        result = archive.restore(f"127.0.0.1:{PROXY_PORT}", check=False)
        if not proxy.has_delayed.is_set():
            raise SetupError(f"the proxy saw no RESTORE: {result.stderr.strip()[-200:]}")
        if result.returncode != 0:
            return True, f"the restore failed with exit status {result.returncode}"
        if IS_CONTROL:
            proxy.may_deliver.set()
            time.sleep(1)
        router = create_router(target)
        call_checked(router, "SET", "gold", "live")
        proxy.may_deliver.set()
        time.sleep(1)
        value = router.call("GET", "gold")
    return (
        value == "live",
        f"expected the acknowledged value 'live' after a restore with exit status 0; got {value!r}",
    )


run_main(main)
