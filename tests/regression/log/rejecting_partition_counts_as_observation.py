"""A copy behind a partition that rejects connections does not vouch for a reverted log node.

1. Cut site c off with a proxy that closes its connections, as a firewall that sends resets does
   (the trigger). The control drops the traffic silently.
2. Take an image of log-b1's machine. 5 s later, write 100 keys in sites a and b.
3. Kill sites a and b. Revert log-b1 to the image, including its elapsed-time clock, and restart its
   process. End the partition.
4. Expected: no key reads as missing, and all read back once site a returns.
"""

import contextlib
import socket
import threading
import time
import weakref
from pathlib import Path

from regression.support.cluster_helpers import Clocks
from regression.log.log_faults import LogCluster, MachineImage
from regression.log.memory_image import Proxy
from regression.scenario import IS_CONTROL, ErrorReply, run_main

RELAY_PORT = 7990
PROXY_PORT = 6989


class RejectingProxy(Proxy):
    """Forwards to the relay, whose preamble names both nodes of a connection."""

    def __init__(self):
        self.is_rejecting, self.lock = False, threading.Lock()
        # Nodes reconnect thousands of times while others are down, and those sockets must close.
        self.site_sockets = weakref.WeakSet()
        super().__init__((PROXY_PORT,), "127.0.0.1")

    def accept_connections(self, listener):
        while True:
            self.start_thread(self.handle_connection, listener.accept()[0])

    def handle_connection(self, client):
        with contextlib.suppress(OSError):
            preamble = client.recv(4096, socket.MSG_PEEK)
            is_site_c = b"log-c1" in preamble or b"data-c1" in preamble
            with self.lock:
                if is_site_c and self.is_rejecting:
                    return client.close()
                server = socket.create_connection((self.target_host, RELAY_PORT))
                if is_site_c:
                    self.site_sockets |= {client, server}
            for source, destination in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.start_thread(self.forward_bytes, source, destination)

    def reject_site_c(self):
        with self.lock:
            self.is_rejecting = True
            for connection in self.site_sockets:
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)


def main():
    with Clocks() as clocks, LogCluster() as cluster:
        proxy = RejectingProxy()
        path = Path(cluster.directory) / "keelkv.toml"
        configuration = path.read_text()
        cluster.run_local("kill", "a", "b", "c")
        path.write_text(configuration.replace(f":{RELAY_PORT}", f":{PROXY_PORT}"))
        cluster.run_local("start", "a", "b", "c")
        cluster.write_keys("old", 10)
        cluster.wait_until_healthy()
        # Without a primary in sites a and b, the image does not contain the exclusion of log-c1.
        cluster.run_local("kill", "data-a1", "data-b1")
        time.sleep(3)
        if IS_CONTROL:
            cluster.run_local("isolate", "c")
        else:
            proxy.reject_site_c()
        time.sleep(3)
        image = MachineImage(cluster, "log-b1")
        image_time_ns = time.monotonic_ns()
        cluster.run_local("start", "data-a1", "data-b1")
        time.sleep(5)
        all_seeds, cluster.seeds = cluster.seeds, cluster.seeds[:2]
        keys = cluster.write_keys("new", 100)
        cluster.run_local("kill", "a", "b")
        image.restore_disk_and_memory()
        clocks.get_clocks("log-b1").elapsed.set_offset((image_time_ns - time.monotonic_ns()) / 1e9)
        cluster.run_local("start", "b")
        proxy.is_rejecting = False
        cluster.run_local("heal")
        cluster.seeds = all_seeds
        missing_count = cluster.count_missing_keys(keys, deadline_s=10)
        if isinstance(missing_count, ErrorReply):
            print(cluster.get_problems())
            cluster.run_local("start", "a")
            missing_count = cluster.count_missing_keys(keys)
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r}",
        )


run_main(main)
