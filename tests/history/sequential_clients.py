"""Clients that resend each request until it is answered, so each reply has one right value."""

import itertools
import random
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Any

from harness import ClusterClient, Connection, LocalCluster, ReplyError, compute_slot
from harness.cluster_client import NOT_EXECUTED_CODES

REQUEST_TIMEOUT_S = 3
RETRY_TIMEOUT_S = 120
RETRY_INTERVAL_S = 0.02
# Covers rounding, and the delay of a clock sample on a busy machine.
CLOCK_ERROR_MS = 1000


def is_transient(error: Exception) -> bool:
    if isinstance(error, ReplyError):
        return error.code == "UNCERTAIN" or error.code in NOT_EXECUTED_CODES
    return isinstance(error, OSError)


def read_time_ms() -> int:
    return time.time_ns() // 1_000_000


def list_copy_addresses(cluster: LocalCluster, key: str) -> list[str]:
    """Returns what a random node knows of the copies that hold `key`, the primary first."""
    with Connection(random.choice(cluster.seed_addresses), 1) as connection:
        for first, last, *copies in connection.execute("CLUSTER", "SLOTS"):
            if first <= compute_slot(key) <= last:
                return [f"{host}:{port}" for host, port, *_ in copies]
    raise ConnectionError(f"CLUSTER SLOTS lists no copy for {key}")


class ClientStopped(Exception):
    pass


class SequentialClient(ABC):
    """Repeats `run_step` on a thread, from `start` until `finish` or `abort`."""

    STEP_INTERVAL_S = 0.05

    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self.step_count = 0
        self.reply_count = 0
        self._cluster = cluster
        self._random = random.Random(seed)
        self._client = cluster.create_client(REQUEST_TIMEOUT_S)
        self._thread = threading.Thread(target=self._run_steps)
        self._is_finishing = threading.Event()
        self._is_aborted = False
        self._error: Exception | None = None

    @abstractmethod
    def run_step(self) -> None:
        """Sends requests and asserts on their replies."""

    def check_data(self, client: ClusterClient) -> None:
        """Asserts that the cluster of `client` holds the result of all steps."""

    def start(self) -> None:
        self._thread.start()

    def raise_error(self) -> None:
        if self._error:
            raise self._error

    def finish(self) -> None:
        self._join_thread()
        self.raise_error()
        assert self.step_count > 0

    def abort(self) -> None:
        self._is_aborted = True
        self._join_thread()

    def _join_thread(self) -> None:
        self._is_finishing.set()
        self._thread.join()
        self._client.close()

    def _run_steps(self) -> None:
        try:
            while not self._is_finishing.wait(self.STEP_INTERVAL_S):
                self.run_step()
                self.step_count += 1
        except Exception as error:
            print(f"{time.time():.3f} {type(self).__name__} failed: {error!r}")
            self._error = error

    def _retry_request(self, send_request: Callable[[], Any]) -> Any:
        """Returns the first definite reply, which may be a ReplyError."""
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        while not self._is_aborted:
            try:
                reply = send_request()
            except (OSError, ReplyError) as error:
                if time.monotonic() > deadline:
                    raise
                if is_transient(error):
                    time.sleep(RETRY_INTERVAL_S)
                    continue
                reply = error
            self.reply_count += 1
            return reply
        raise ClientStopped

    def _execute(self, *arguments: object, key: str | None = None) -> Any:
        return self._retry_request(lambda: self._client.execute(*arguments, key=key))


class SlowScriptClient(SequentialClient):
    """Increments two counters in a script that runs for milliseconds, or until it is stopped."""

    SCRIPT = """
    local first = redis.call('INCR', KEYS[1])
    for index = 1, tonumber(ARGV[1]) do end
    return {first, redis.call('INCR', KEYS[2])}
    """
    TAG_COUNT = 4
    ENDLESS_STEP_INTERVAL = 60

    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        super().__init__(cluster, seed)
        self._counts = {f"{{script{index}}}": 0 for index in range(self.TAG_COUNT)}
        self._token_ids = itertools.count(1)

    def run_step(self) -> None:
        tag, token_id = self._random.choice(list(self._counts)), next(self._token_ids)
        is_endless = token_id % self.ENDLESS_STEP_INTERVAL == 0
        iteration_count = 10**15 if is_endless else 10 ** self._random.randint(4, 7)
        script = ("EVAL", self.SCRIPT, 2, f"{tag}first", f"{tag}second", iteration_count)
        reply = self._execute("IDEMPOTENT", f"{tag}{token_id}", *script)
        if isinstance(reply, ReplyError):
            # A pause can make any script exceed the time limit.
            assert "writes undone" in reply.message, reply
            if is_endless:
                return
            # An earlier send of this token may still apply, so the token needs a result.
            while isinstance(reply, ReplyError) and "writes undone" in reply.message:
                reply = self._execute("IDEMPOTENT", f"{tag}{token_id}", *script)
        self._counts[tag] += 1
        assert reply == [self._counts[tag]] * 2, f"{tag}: {reply}, not {self._counts[tag]}"

    def check_data(self, client: ClusterClient) -> None:
        for tag, count in self._counts.items():
            values = client.execute("MGET", f"{tag}first", f"{tag}second")
            assert [int(value or 0) for value in values] == [count] * 2, f"{tag}: {values}"


class ChurnClient(SequentialClient):
    """Writes values of a new size in each step and deletes most, which fragments the memory."""

    STEP_INTERVAL_S = 0.3
    KEY_COUNT = 1000
    SURVIVOR_INTERVAL = 10

    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        super().__init__(cluster, seed)
        self._value_sizes: list[int] = []

    def run_step(self) -> None:
        batch_index = len(self._value_sizes)
        self._value_sizes.append(self._random.randint(40, 3000))
        values = self._make_values(batch_index)
        token = f"{{churn{batch_index}}}"
        arguments = itertools.chain(*values.items())
        assert self._execute("IDEMPOTENT", f"{token}set", "MSET", *arguments) == "OK"
        keys = [key for index, key in enumerate(values) if index % self.SURVIVOR_INTERVAL]
        assert self._execute("IDEMPOTENT", f"{token}delete", "DEL", *keys) == len(keys)
        self._check_batch(self._execute, self._random.randint(0, batch_index))

    def check_data(self, client: ClusterClient) -> None:
        for batch_index in range(len(self._value_sizes)):
            self._check_batch(client.execute, batch_index)

    def _make_values(self, batch_index: int) -> dict[str, str]:
        keys = (f"{{churn{batch_index}}}{index}" for index in range(self.KEY_COUNT))
        size = self._value_sizes[batch_index]
        return {key: (key * (size // len(key) + 1))[:size] for key in keys}

    def _check_batch(self, execute: Callable[..., Any], batch_index: int) -> None:
        values = self._make_values(batch_index)
        for index, (key, actual) in enumerate(zip(values, execute("MGET", *values), strict=True)):
            expected = None if index % self.SURVIVOR_INTERVAL else values[key]
            assert actual == expected, f"{key} is {actual!r:.80}"


class LifetimeClient(SequentialClient):
    """Writes sessions with tokens and long lifetimes, and locks that expire during the test."""

    SESSION_LIFETIME_MS = 1_800_000
    # Deadlines are whole milliseconds, and so are the times that they are compared with.
    ROUNDING_MS = 2

    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        super().__init__(cluster, seed)
        # For each session, when its write was first sent and when it was acknowledged.
        self.session_times_ms: list[tuple[int, int]] = []
        self._lock_deadlines_ms: list[int] = []

    def run_step(self) -> None:
        index, send_time_ms = len(self.session_times_ms), read_time_ms()
        assert self._write_session(index) == "OK"
        self.session_times_ms.append((send_time_ms, read_time_ms()))
        earlier_index = self._random.randint(0, index)
        assert self._write_session(earlier_index) == "OK", f"token {earlier_index} is lost"
        assert self._execute("EXISTS", f"session{earlier_index}") == 1, f"{earlier_index} is lost"

        self._lock_deadlines_ms.append(read_time_ms() + self._random.randint(50, 2500))
        assert self._execute("SET", f"lock{index}", 1, "PXAT", self._lock_deadlines_ms[-1]) == "OK"
        for lock_index in range(max(0, index - 40), index + 1, 8):
            self._check_lock(lock_index)

    def check_data(self, client: ClusterClient) -> None:
        for index, (send_time_ms, reply_time_ms) in enumerate(self.session_times_ms):
            start_ms = client.execute("PEXPIRETIME", f"session{index}") - self.SESSION_LIFETIME_MS
            assert (
                send_time_ms - CLOCK_ERROR_MS <= start_ms <= reply_time_ms + CLOCK_ERROR_MS
            ), f"session{index} began at {start_ms}, not in {send_time_ms}..{reply_time_ms}"

    def check_restored_time(self, client: ClusterClient, time_ms: int) -> None:
        for index, (send_time_ms, reply_time_ms) in enumerate(self.session_times_ms):
            if not send_time_ms - self.ROUNDING_MS <= time_ms <= reply_time_ms + self.ROUNDING_MS:
                assert client.execute("EXISTS", f"session{index}") == (
                    reply_time_ms < time_ms
                ), f"session{index} of {send_time_ms}..{reply_time_ms} is wrong at {time_ms}"

    def _write_session(self, index: int) -> Any:
        key = f"session{index}"
        write = ("SET", key, 1, "NX", "PX", self.SESSION_LIFETIME_MS)
        return self._execute("IDEMPOTENT", f"{{{key}}}", "EX", 1800, *write)

    def _check_lock(self, index: int) -> None:
        deadline_ms, send_time_ms = self._lock_deadlines_ms[index], read_time_ms()
        if self._execute("EXISTS", f"lock{index}") == 1:
            late_ms = send_time_ms - deadline_ms
            assert late_ms <= self.ROUNDING_MS, f"lock{index} exists {late_ms} ms too long"
        else:
            early_ms = deadline_ms - read_time_ms()
            assert early_ms <= self.ROUNDING_MS, f"lock{index} expired {early_ms} ms early"


class UserClient(SequentialClient):
    """Creates and deletes users, and sends each request to another random node."""

    def run_step(self) -> None:
        name = self._create_user()
        assert self._execute_anywhere("AUTH", name, "secret") == "OK", f"{name} is missing"
        assert self._execute_anywhere("ACL", "DELUSER", name) in (0, 1)
        self.check_user_is_deleted(name)

    def check_user_is_deleted(self, name: str) -> None:
        reply = self._execute_anywhere("AUTH", name, "secret")
        assert isinstance(reply, ReplyError) and reply.code == "WRONGPASS", f"{name}: {reply}"
        assert self._execute_anywhere("ACL", "GETUSER", name) is None, f"{name} is listed"

    def _create_user(self) -> str:
        """Each attempt has its own name, since one of unknown outcome can apply later."""

        def try_create_user() -> str:
            name = f"user{self._random.getrandbits(48)}"
            self._send_anywhere("ACL", "SETUSER", name, "on", ">secret", "+ping")
            return name

        name = self._retry_request(try_create_user)
        assert isinstance(name, str), name
        return name

    def _send_anywhere(self, *arguments: object) -> Any:
        address = self._random.choice(self._cluster.seed_addresses)
        with Connection(address, REQUEST_TIMEOUT_S) as connection:
            return connection.execute(*arguments)

    def _execute_anywhere(self, *arguments: object) -> Any:
        return self._retry_request(lambda: self._send_anywhere(*arguments))
