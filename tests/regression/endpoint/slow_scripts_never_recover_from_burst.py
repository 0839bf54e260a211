"""Slow scripts are never refused for overload, so after one burst a shard never serves its clients
again.

1. A script takes about 5 ms. Eight sequential clients of an endpoint measure how many calls a shard
   can take.
2. Calls then arrive at 40% of that rate. As in a stock client, a call without a reply for 2 s
   (above write_timeout) is sent again on a new connection, at most nine times. A refused call is
   not sent again.
3. One burst adds the calls of 10 s of the shard's time. The control leaves it out. No fault occurs.
4. From 30 s to 45 s after the burst, at least half of the arriving calls must succeed.
"""

import collections
import select
import socket
import time

from regression.scenario import IS_CONTROL, Cluster, SetupError, run_main
from regression.support.load_helpers import (
    SUCCESS,
    ClientPool,
    encode_request,
    get_cluster_endpoints,
    raise_file_limit,
)

KNOWN_ISSUE = "slow scripts never recover from burst"
IS_SOAK = True
SCRIPT = (
    "local sum = 0 for number = 1, 500000 do sum = sum + number end return redis.call('INCR',"
    " KEYS[1])"
)
REQUEST = encode_request("EVAL", SCRIPT, 1, "counter")
LOAD_FRACTION = 0.4
CLIENT_TIMEOUT_S = 2
MAX_RETRY_COUNT = 9
BURST_WORK_S = 10


class RetryingClient:
    """Sends each call on an idle connection of its pool, or on a new one."""

    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self.address, self.epoll = (host, int(port)), select.epoll()
        self.idle_sockets, self.calls = [], {}

    def send_call(self, retry_count=0):
        connection = (
            self.idle_sockets.pop()
            if self.idle_sockets
            else socket.create_connection(self.address, 30)
        )
        connection.sendall(REQUEST)
        self.calls[connection.fileno()] = connection, time.monotonic(), retry_count
        self.epoll.register(connection, select.EPOLLIN)

    def run_load(self, calls_per_second, duration_s):
        """Returns the counts of the arrivals and of the outcomes within `duration_s`."""
        counts, start_time = collections.Counter(), time.monotonic()
        while (now := time.monotonic()) < start_time + duration_s:
            while counts["arrived"] < (now - start_time) * calls_per_second:
                counts["arrived"] += 1
                self.send_call()
            for descriptor, _ in self.epoll.poll(0.002, 10000):
                connection = self.calls.pop(descriptor)[0]
                self.epoll.unregister(descriptor)
                reply = connection.recv(1000)
                counts[SUCCESS if reply.startswith(b":") else "error"] += 1
                self.idle_sockets.append(connection) if reply else connection.close()
            while self.calls and now - next(iter(self.calls.values()))[1] >= CLIENT_TIMEOUT_S:
                connection, _, retry_count = self.calls.pop(next(iter(self.calls)))
                connection.close()
                counts["timeout"] += 1
                if retry_count < MAX_RETRY_COUNT:
                    self.send_call(retry_count + 1)
        return counts


def measure_capacity(address, duration_s=5):
    pool = ClientPool()
    clients = pool.add_clients(address, "calls", 8, lambda: REQUEST)
    pool.start_clients(clients)
    pool.run_clients(duration_s)
    pool.close_clients(clients)
    return pool.outcomes["calls"][SUCCESS] / duration_s


def main():
    raise_file_limit()
    with Cluster(1, "--workers", 2) as cluster:
        cluster.wait_until_healthy()
        address = get_cluster_endpoints(cluster)[1]
        capacity = measure_capacity(address)
        client, rate = RetryingClient(address), LOAD_FRACTION * capacity
        before = client.run_load(rate, 5)
        if before[SUCCESS] < 0.8 * before["arrived"] or not before[SUCCESS]:
            raise SetupError(
                f"the shard does not carry {rate:.0f} calls/s before the burst: {dict(before)}"
            )
        for _ in range(0 if IS_CONTROL else int(BURST_WORK_S * capacity)):
            client.send_call()
        client.run_load(rate, 30)
        after = client.run_load(rate, 15)
        return (
            after[SUCCESS] >= after["arrived"] / 2,
            (
                f"expected half of {rate:.0f} calls/s (capacity {capacity:.0f}/s) to succeed 30 s"
                f" after the burst, got {after[SUCCESS]} of {after['arrived']}, with"
                f" {after['timeout']} timeouts and {after['error']} errors"
            ),
        )


run_main(main)
