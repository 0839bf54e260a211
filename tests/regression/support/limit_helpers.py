"""Helpers of the scripts on limits and permissions."""

import os
import resource
import threading
import time

from regression.scenario import Connection, ErrorReply, SetupError

MIB = 1 << 20


def get_site_address(site, base_port=7000):
    return f"127.0.0.1:{base_port + 75 + 300 * 'abc'.index(site)}"


def encode_request(*arguments):
    parts = [
        argument if isinstance(argument, bytes) else str(argument).encode()
        for argument in arguments
    ]
    return b"*%d\r\n" % len(parts) + b"".join(
        b"$%d\r\n%s\r\n" % (len(part), part) for part in parts
    )


def require_reply(connection, expected_reply, *arguments):
    reply = connection.call(*arguments)
    if reply != expected_reply:
        raise SetupError(f"{arguments[0]}: expected {expected_reply!r}, got {str(reply)[:200]!r}")


def connect_as(address, user_name, password, timeout_s=5):
    connection = Connection(address, timeout_s)
    require_reply(connection, "OK", "AUTH", user_name, password)
    return connection


def make_busy_script(duration_ms, tail="return 1"):
    """Returns a Lua script that runs for `duration_ms`, and then executes `tail`."""
    return (
        "local function now() local t = redis.call('TIME') return t[1] * 1000 + t[2] / 1000 end "
        f"local deadline = now() + {duration_ms} "
        f"while now() < deadline do for i = 1, 100000 do end end {tail}"
    )


def get_data_node_pids(cluster):
    return {node["name"]: node["pid"] for node in cluster.get_nodes(role="data")}


def read_status_bytes(pid, field):
    """Returns a size from /proc/PID/status, or 0 if the process has exited."""
    try:
        with open(f"/proc/{pid}/status") as status_file:
            return next(
                (int(line.split()[1]) * 1024 for line in status_file if line.startswith(field)), 0
            )
    except OSError:
        return 0


def list_exited_nodes(pids):
    return [name for name, pid in pids.items() if not read_status_bytes(pid, "VmRSS")]


def get_resident_mib(pids, field="VmRSS"):
    return {name: read_status_bytes(pid, field) // MIB for name, pid in pids.items()}


def get_peak_resident_mib(pids):
    return get_resident_mib(pids, "VmHWM")


class PeriodicWriter(threading.Thread):
    """Sends `SET key 1` every 10 ms, and records each reply's first word and the longest wait."""

    def __init__(self, address, key="probe"):
        super().__init__(daemon=True)
        self.connection, self.key = Connection(address, 60), key
        self.reply_counts, self.max_wait_s, self.is_stopping = {}, 0, False
        self.start()

    def run(self):
        while not self.is_stopping:
            start_time = time.monotonic()
            try:
                reply = self.connection.call("SET", self.key, 1)
            except OSError:
                reply = "no reply"
            self.max_wait_s = max(self.max_wait_s, time.monotonic() - start_time)
            code = reply if reply == "no reply" else reply.split()[0]
            self.reply_counts[code] = self.reply_counts.get(code, 0) + 1
            if reply == "no reply":
                return
            time.sleep(0.01)

    def stop(self):
        self.is_stopping = True
        self.join()
        return self.reply_counts


def fill_memory(connection, key_prefix="fill", value_bytes=10_000):
    """Writes incompressible values until the reply has been OOM for one second. Returns the key
    count.
    """
    key_count, first_refusal_time = 0, None
    while first_refusal_time is None or time.monotonic() < first_refusal_time + 1:
        connection.socket.sendall(
            b"".join(
                encode_request("SET", f"{key_prefix}:{key_count + index}", os.urandom(value_bytes))
                for index in range(20)
            )
        )
        replies = [connection.receive() for _ in range(20)]
        if "OK" in replies:
            key_count, first_refusal_time = key_count + 20, None
        elif replies[0].startswith("OOM"):
            first_refusal_time = first_refusal_time or time.monotonic()
            time.sleep(0.05)
        elif not replies[0].startswith("CLUSTERDOWN"):
            raise SetupError(f"SET got {replies[0]!r}")
    return key_count


def send_pipeline(connection, requests):
    """Returns the replies to `requests`, a list of argument lists."""
    connection.socket.sendall(b"".join(encode_request(*request) for request in requests))
    return [connection.receive() for _ in requests]


def send_until_refused(
    connection, make_request, pids, max_resident_mib, max_request_count, batch_size=50
):
    """Sends make_request(0), make_request(1), ... until a whole batch gets errors or a node exceeds
    `max_resident_mib`. Returns the number of successful requests."""
    success_count = 0
    for first_index in range(0, max_request_count, batch_size):
        replies = send_pipeline(
            connection, [make_request(first_index + offset) for offset in range(batch_size)]
        )
        batch_success_count = sum(not isinstance(reply, ErrorReply) for reply in replies)
        success_count += batch_success_count
        is_overloaded = any(
            str(reply).startswith(("CLUSTERDOWN", "UNCERTAIN")) for reply in replies
        )
        if (
            not (batch_success_count or is_overloaded)
            or max(get_resident_mib(pids).values()) > max_resident_mib
        ):
            break
    return success_count


def raise_open_file_limit():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def try_flush_and_write(router, key):
    """Sends FLUSHALL to the primary of `key`'s shard. Returns whether SET and GET of `key` then
    succeed.
    """
    router.call("DEL", key, deadline_s=2)  # This connects the router to the primary.
    router.call("FLUSHALL", deadline_s=2)
    time.sleep(3)
    return (
        router.call("SET", key, 1, deadline_s=2) == "OK"
        and router.call("GET", key, deadline_s=2) == "1"
    )
