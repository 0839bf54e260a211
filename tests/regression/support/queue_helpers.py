"""Helpers for the scripts on pops and memory limits."""

import os
import threading
import time

from regression.scenario import Connection, ErrorReply, Router, SetupError, wait_until

MIB = 1 << 20
QUEUE_KEY = "{queue}items"


def call_checked(connection, *arguments):
    reply = connection.call(*arguments)
    if isinstance(reply, ErrorReply):
        raise SetupError(f"{arguments[0]} failed: {reply[:200]}")
    return reply


def get_endpoint(cluster, node_name):
    """Returns the cluster endpoint of the data node `node_name`, such as data-a1."""
    site = next(site for site in cluster.get_status()["sites"] if site["name"] == node_name[5])
    return site["cluster_endpoints"][int(node_name[6:]) - 1]


def get_site_address(cluster, site_name):
    return next(
        site["client_address"]
        for site in cluster.get_status()["sites"]
        if site["name"] == site_name
    )


def get_router_address(cluster, site_name):
    return next(
        router["address"]
        for router in cluster.get_status()["routers"]
        if router["site"] == site_name
    )


def get_pid(cluster, node_name):
    return cluster.get_nodes(name=node_name)[0]["pid"]


def read_peak_resident_mib(pid):
    with open(f"/proc/{pid}/status") as status_file:
        return (
            next(int(line.split()[1]) for line in status_file if line.startswith("VmHWM")) // 1024
        )


def push_elements(connection, element_count, element_bytes):
    """Appends incompressible elements to QUEUE_KEY. Each push is acknowledged."""
    batch_size = max(1, 200_000 // element_bytes)
    for first_index in range(0, element_count, batch_size):
        elements = [
            os.urandom(element_bytes) for _ in range(min(batch_size, element_count - first_index))
        ]
        call_checked(connection, "RPUSH", QUEUE_KEY, *elements)


def read_queue_length(address):
    """Returns LLEN of QUEUE_KEY once the shard serves."""

    def try_read_length():
        reply = Router([address]).call("LLEN", QUEUE_KEY, deadline_s=2)
        return isinstance(reply, int) and [reply]

    return wait_until(try_read_length, 60, "a reply to LLEN")[0]


def fill_until_refused(connection, value_bytes, quiet_duration_s, key_prefix=""):
    """Stores incompressible values until SET has got only OOM for `quiet_duration_s`."""
    success_time, deadline = time.monotonic(), time.monotonic() + 100
    while time.monotonic() < success_time + quiet_duration_s:
        if time.monotonic() > deadline:
            raise SetupError("SET did not keep getting OOM within 100 s")
        if (
            connection.call("SET", key_prefix + os.urandom(8).hex(), os.urandom(value_bytes))
            == "OK"
        ):
            success_time = time.monotonic()
        else:
            time.sleep(0.05)


class Consumers:
    """Each thread sends one LPOP at a time on its own connection, and reads its reply at once."""

    def __init__(self, address, consumer_count):
        self.element_sizes, self.errors, self.is_stopping = [], [], False
        connections = [Connection(address, 30) for _ in range(consumer_count)]
        self.threads = [
            threading.Thread(target=self.pop_elements, args=(connection,), daemon=True)
            for connection in connections
        ]
        for thread in self.threads:
            thread.start()

    def pop_elements(self, connection):
        while not self.is_stopping:
            connection.send("LPOP", QUEUE_KEY)
            try:
                line = connection.stream.readline()
                if line.startswith(b"$-1"):
                    return
                if (
                    line.startswith(b"$")
                    and len(connection.stream.read(int(line[1:]) + 2)) == int(line[1:]) + 2
                ):
                    self.element_sizes.append(int(line[1:]))
                    continue
            except OSError:
                line = b""
            is_error_reply = line.startswith(b"-")
            self.errors.append(
                line[1:].split()[0].decode() if is_error_reply else "closed connection"
            )
            if not is_error_reply:
                return
            time.sleep(0.05)

    def stop(self):
        self.is_stopping = True
        for thread in self.threads:
            thread.join()

    def count_errors(self):
        return {code: self.errors.count(code) for code in set(self.errors)}
