"""Helpers for the scripts of the data store."""

import threading
import time
from pathlib import Path

from regression.scenario import Connection, ErrorReply, SetupError


def encode_request(arguments):
    parts = [
        argument if isinstance(argument, bytes) else str(argument).encode()
        for argument in arguments
    ]
    return b"*%d\r\n" % len(parts) + b"".join(
        b"$%d\r\n%s\r\n" % (len(part), part) for part in parts
    )


def call_checked(connection, *arguments):
    reply = connection.call(*arguments)
    if isinstance(reply, ErrorReply):
        raise SetupError(f"{arguments[0]} failed: {reply[:200]}")
    return reply


def call_pipeline(connection, requests):
    connection.socket.sendall(b"".join(map(encode_request, requests)))
    return [connection.receive() for _ in requests]


def connect_replica(address, timeout_s=5):
    connection = Connection(address, timeout_s)
    call_checked(connection, "READONLY")
    return connection


def read_info(connection, section):
    lines = call_checked(connection, "INFO", section).splitlines()
    return dict(line.split(":", 1) for line in lines if ":" in line)


def read_peak_resident_bytes(pid):
    fields = dict(
        line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines()
    )
    return int(fields["VmHWM"].split()[0]) * 1024


def list_stopped_data_nodes(cluster):
    return [node["name"] for node in cluster.get_nodes(role="data") if node["pid"] is None]


def find_hash_tag(cluster, shard_index):
    """Returns a hash tag whose slot belongs to the shard."""
    connection = Connection(cluster.get_primary(shard_index)["address"])
    tags = (f"{{t{number}}}" for number in range(1000))
    return next(tag for tag in tags if not isinstance(connection.call("EXISTS", tag), ErrorReply))


class LatencyProbe(threading.Thread):
    """Repeats one request, and records its longest latency and its error replies."""

    def __init__(self, connection, *arguments):
        super().__init__(daemon=True)
        self.connection, self.arguments = connection, arguments
        self.max_latency_s, self.errors, self.is_stopping = 0.0, [], False
        self.start()

    def run(self):
        while not self.is_stopping:
            start_time = time.monotonic()
            try:
                reply = self.connection.call(*self.arguments)
            except OSError as error:
                self.errors.append(repr(error))
                return
            self.max_latency_s = max(self.max_latency_s, time.monotonic() - start_time)
            if isinstance(reply, ErrorReply):
                self.errors.append(reply)
            time.sleep(0.002)

    def stop(self):
        self.is_stopping = True
        self.join()
        return self.max_latency_s


def make_document(generator, size_bytes):
    """Returns JSON text that zstd compresses about six times."""
    records = []
    while 80 * len(records) < size_bytes:
        records.append(
            f'{{"item":"sword_{generator.randrange(200)}","level":{generator.randrange(100)},'
            f'"owner":"player","durability":{generator.randrange(1000)},'
            '"is_bound":false,"gems":[]}'
        )
    return f"[{','.join(records)}]".encode()[:size_bytes]


def store_with_retries(connection, requests, batch_size=32, timeout_s=100):
    """Sends idempotent writes in batches, and repeats a batch that had an error reply."""
    end_time = time.monotonic() + timeout_s
    for first_index in range(0, len(requests), batch_size):
        while errors := [
            reply
            for reply in call_pipeline(connection, requests[first_index : first_index + batch_size])
            if isinstance(reply, ErrorReply)
        ]:
            if time.monotonic() > end_time:
                raise SetupError(f"request {first_index} failed: {errors[0]}")
            time.sleep(0.2)


def measure_stall_of_other_shard(cluster, *arguments):
    """Sends a request to shard 0. Returns its reply, and the longest read on each copy of another
    shard of the same node.
    """
    shards = cluster.get_status()["shards"]
    other_index = next(
        index
        for index, shard in enumerate(shards)
        if index > 0 and shard["primary"]["node"] == shards[0]["primary"]["node"]
    )
    tag, request = find_hash_tag(cluster, other_index), encode_request(arguments)
    probes = [
        LatencyProbe(connect_replica(address, 60), "GET", tag)
        for address in cluster.get_addresses(other_index)
    ]
    primary = Connection(shards[0]["primary"]["address"], 60)
    primary.socket.sendall(request)
    reply = primary.receive()
    time.sleep(3)
    return reply, [probe.stop() for probe in probes]
