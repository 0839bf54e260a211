"""Runs concurrent clients against a Redis Cluster and records every request and reply.

Four kinds of client share a few contended keys:

- Routed clients follow CLUSTER SLOTS and MOVED, and send short pipelines to the primary.
- One probe per shard copy sends requests to it at a fixed rate, whatever its role and whether or
  not it answers. A paused or isolated primary therefore has requests in its sockets that were sent
  after its successor's writes.
- One reader per shard copy keeps a READONLY connection through every change of role. It also
  writes, so it has seen the newest state when its copy is demoted.
- A resender repeats requests with idempotency tokens: all of unknown outcome, and some answered.

There are clients of each kind for the direct ports, for each site whose addresses are given, and
for each endpoint that is given.
"""

import asyncio
import itertools
import random
import secrets
import threading
import time
from collections import Counter, deque
from collections.abc import Coroutine, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any, TypeVar

from harness.cluster_client import compute_slot
from harness.resp import ReplyError
from history.connection import CONNECTION_LOST, ConnectionPool, PipelinedConnection, connection_ids
from history.operations import READ_ACTIONS, STORE_ACTIONS, Action, Operation, Outcome
from history.registers import DEFAULT_TYPE_NAMES, EXPIRY_MS, REGISTER_TYPES, Command, Request

T = TypeVar("T")

# The errors that docs/developers/clients.md allows. Any other, even ASK or TRYAGAIN, is a
# violation.
REFUSAL_CODES = {"MOVED", "CLUSTERDOWN", "READONLY", "LOADING", "OOM", "EXECABORT", "UNAVAILABLE"}
# Only these commands of the workload may also be refused with UNBLOCKED.
BLOCKING_POPS = {"BLPOP", "BZPOPMAX"}
UNKNOWN_OUTCOME_CODES = {"UNCERTAIN", CONNECTION_LOST}
# A key is replaced after this many answered operations, which bounds the search per key.
OPERATIONS_PER_KEY = 300
ROUTED_CLIENTS_PER_SITE = 4
CLIENTS_PER_ENDPOINT = 2
REQUEST_TIMEOUT_S = 0.3
RETRY_INTERVAL_S = 0.01
TOPOLOGY_INTERVAL_S = 0.05
PROBE_INTERVAL_S = 0.01
RESEND_INTERVAL_S = 0.2
REPLICA_READ_INTERVAL_S = 0.002
MAX_PENDING_COMMANDS = 4000
FINAL_READ_TIMEOUT_S = 120
# On one machine, the error comes only from the rounding of deadlines to milliseconds.
DEFAULT_CLOCK_ERROR_MS = 2


@dataclass
class Register:
    key: str
    type_name: str
    slot: int
    answered_count: int = 0


@dataclass
class SlotRange:
    """Represents one row of CLUSTER SLOTS. `addresses` starts with the primary."""

    slots: range
    addresses: list[str]


@dataclass
class Resend:
    register: Register
    request: Request
    operation: Operation


@dataclass
class View:
    """Holds what the direct clients, or those of one site, know about the cluster."""

    addresses: list[str]
    routed_client_count: int
    topology: list[SlotRange] = field(default_factory=list)

    def find_addresses(self, slot: int) -> list[str]:
        return next((row.addresses for row in self.topology if slot in row.slots), [])


def is_refusal(command_name: object, error: ReplyError) -> bool:
    """Returns whether `error` says that the command has had no effect."""
    return error.code in REFUSAL_CODES or (
        command_name in BLOCKING_POPS and error.code == "UNBLOCKED"
    )


def classify_replies(request: Request, replies: list[Any]) -> tuple[Outcome, Any]:
    last_reply = replies[-1]
    if isinstance(last_reply, ReplyError):
        if is_refusal(request.commands[-1][0], last_reply):
            return Outcome.REFUSED, last_reply.message
        is_unknown = last_reply.code in UNKNOWN_OUTCOME_CODES
        return Outcome.UNKNOWN if is_unknown else Outcome.INVALID, last_reply.message
    if last_reply is None and request.commands[-1] == ("EXEC",):
        return Outcome.REFUSED, "a watched key changed"
    if any(isinstance(reply, ReplyError) for reply in replies):
        return Outcome.UNKNOWN, f"EXEC succeeded after an error: {replies!r}"
    try:
        return Outcome.OK, request.decode(replies[request.result_index])
    except (ValueError, TypeError, IndexError) as error:
        return Outcome.INVALID, f"{replies!r}: {error}"


class Recorder:
    """Records on a background thread, from `start` until `finish` or `abort`.

    `clock_error_ms` bounds the difference between the data nodes' wall clocks, and their steps.
    """

    def __init__(
        self,
        seed_addresses: Sequence[str],
        client_count: int = 12,
        active_key_count: int = 27,
        type_names: Sequence[str] = DEFAULT_TYPE_NAMES,
        setup_commands: Sequence[Command] = (),
        clock_error_ms: int = DEFAULT_CLOCK_ERROR_MS,
        site_seed_addresses: Sequence[Sequence[str]] = (),
        endpoint_addresses: Sequence[str] = (),
    ) -> None:
        self.operations: list[Operation] = []
        # By server address. Other threads may read it to wait for progress.
        self.acknowledged_write_counts: Counter[str] = Counter()
        self._views = [
            View(list(seed_addresses), client_count),
            *(View(list(seeds), ROUTED_CLIENTS_PER_SITE) for seeds in site_seed_addresses if seeds),
            *(View([address], CLIENTS_PER_ENDPOINT) for address in endpoint_addresses),
        ]
        self._setup_commands = list(setup_commands)
        self._min_lifetime_ns = max(0, EXPIRY_MS - clock_error_ms) * 1_000_000
        self._max_lifetime_ns = (EXPIRY_MS + clock_error_ms) * 1_000_000
        self._key_prefix = f"history:{secrets.token_hex(4)}"
        self._values = itertools.count(1)
        self._all_registers: list[Register] = []
        self._active_registers = [
            self._create_register(type_names[index % len(type_names)])
            for index in range(active_key_count)
        ]
        self._pools: list[ConnectionPool] = []
        self._tasks: list[asyncio.Task[None]] = []
        self._resends: deque[Resend] = deque()
        self._is_generating_load = True
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)

    def start(self) -> None:
        self._thread.start()
        self._run_on_loop(self._start_clients())

    def finish(self, timeout_s: float = FINAL_READ_TIMEOUT_S) -> list[Operation]:
        """Stops the load, reads every key that was ever used, and returns the history.

        Raises TimeoutError if the copies of a key do not agree on its value within `timeout_s`.
        """
        try:
            self._run_on_loop(self._read_all_registers(timeout_s))
        finally:
            self.abort()
        return self.operations

    def abort(self) -> None:
        if self._loop.is_closed():
            return
        try:
            self._run_on_loop(self._stop_clients())
        finally:
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    def send_request(self, address: str, name: str, action: Action) -> Operation:
        """Sends `action` for the string register `name`, which no client uses, on a new
        connection. The reply completes the returned operation.
        """
        key = f"{self._key_prefix}:{name}"

        async def send() -> Operation:
            connection = await self._create_pool().get_connection(address)
            if not connection:
                raise ConnectionError(f"cannot connect to {address}")
            operation_index = len(self.operations)
            self._send_request(connection, Register(key, "string", compute_slot(key)), action)
            return self.operations[operation_index]

        return self._run_on_loop(send())

    def _run_on_loop(self, coroutine: Coroutine[Any, Any, T]) -> T:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._tasks.append(asyncio.create_task(coroutine))

    def _create_pool(self, *extra_setup_commands: Command) -> ConnectionPool:
        self._pools.append(ConnectionPool([*self._setup_commands, *extra_setup_commands]))
        return self._pools[-1]

    async def _start_clients(self) -> None:
        for view in self._views:
            for address in view.addresses:
                self._start_copy_clients(view, address)
            for _ in range(view.routed_client_count):
                self._start_task(self._run_routed_client(view))
        self._start_task(self._run_resender())

    def _start_copy_clients(self, view: View, address: str) -> None:
        self._start_task(self._poll_topology(view, address))
        self._start_task(self._run_probe(view, address))
        self._start_task(self._run_replica_reader(view, address))

    async def _stop_clients(self) -> None:
        for task in self._tasks:
            task.cancel()
        results = await asyncio.gather(*self._tasks, return_exceptions=True)
        for pool in self._pools:
            pool.close()
        for result in results:
            if isinstance(result, Exception):
                raise result

    # Keys and requests.

    def _create_register(self, type_name: str) -> Register:
        key = f"{self._key_prefix}:{type_name}:{len(self._all_registers)}"
        self._all_registers.append(Register(key, type_name, compute_slot(key)))
        return self._all_registers[-1]

    def _choose_register(self) -> Register:
        index = random.randrange(len(self._active_registers))
        register = self._active_registers[index]
        if register.answered_count >= OPERATIONS_PER_KEY:
            register = self._active_registers[index] = self._create_register(register.type_name)
        return register

    def _choose_register_of_copy(self, view: View, address: str) -> Register:
        register = self._choose_register()
        for _ in self._active_registers:
            if address in view.find_addresses(register.slot):
                break
            register = self._choose_register()
        return register

    def _send_request(
        self, connection: PipelinedConnection, register: Register, action: Action | None
    ) -> "asyncio.Future[Operation]":
        """Sends a request of kind `action`, or any write if it is None, and records it."""
        value = next(self._values)
        requests = REGISTER_TYPES[register.type_name](register.key, value)
        if action is None:
            requests = [item for item in requests if item.action != Action.READ]
        else:
            request_action = Action.READ if action in READ_ACTIONS else action
            requests = [item for item in requests if item.action == request_action]
        request = random.choice(requests)
        operation = Operation(
            key=register.key,
            action=action or request.action,
            argument=value if request.action in STORE_ACTIONS else None,
            connection_id=connection.id,
            start_ns=time.monotonic_ns(),
            address=connection.address,
        )
        self.operations.append(operation)
        expiry = None
        if request.expires:
            earliest_ns = operation.start_ns + self._min_lifetime_ns
            expiry = replace(operation, action=Action.EXPIRE, start_ns=earliest_ns)
            self.operations.append(expiry)
        answered = self._loop.create_future()

        def record_reply(replies: list[Any]) -> None:
            operation.end_ns = time.monotonic_ns()
            operation.outcome, operation.result = classify_replies(request, replies)
            if expiry and operation.outcome == Outcome.OK:
                expiry.deadline_ns = operation.end_ns + self._max_lifetime_ns
            register.answered_count += operation.outcome == Outcome.OK
            self.acknowledged_write_counts[operation.address] += operation.is_acknowledged_write()
            if request.has_token:
                self._schedule_resend(Resend(register, request, operation))
            answered.set_result(operation)

        connection.send_commands(request.commands, record_reply)
        return answered

    # Clients.

    async def _poll_topology(self, view: View, address: str) -> None:
        pool = self._create_pool()
        while True:
            connection = await pool.get_connection(address)
            if connection and connection.get_pending_count() <= len(self._setup_commands):
                rows = await connection.execute("CLUSTER", "SLOTS", timeout_s=REQUEST_TIMEOUT_S)
                if isinstance(rows, list) and rows:
                    self._update_topology(view, rows)
            await asyncio.sleep(TOPOLOGY_INTERVAL_S * len(view.addresses) * random.random())

    def _update_topology(self, view: View, rows: list[Any]) -> None:
        view.topology = [
            SlotRange(range(first, last + 1), [f"{copy[0]}:{copy[1]}" for copy in copies])
            for first, last, *copies in rows
        ]
        addresses = {address for row in view.topology for address in row.addresses}
        for address in addresses.difference(view.addresses):
            view.addresses.append(address)
            self._start_copy_clients(view, address)

    async def _send_to_primary(
        self,
        view: View,
        pool: ConnectionPool,
        primaries: dict[int, str],
        register: Register,
        actions: list[Action | None],
    ) -> Operation | None:
        """Sends one pipeline, and returns its last operation if that was answered in time.

        `primaries` holds the address that last served each slot, so a client stays with a deposed
        primary for as long as that primary answers.
        """
        known_addresses = view.find_addresses(register.slot) or view.addresses
        address = primaries.pop(register.slot, known_addresses[0])
        connection = await pool.get_connection(address)
        if connection and connection.get_pending_count() <= len(self._setup_commands):
            answered = [self._send_request(connection, register, action) for action in actions][-1]
            await asyncio.wait([answered], timeout=REQUEST_TIMEOUT_S)
            operation = answered.result() if answered.done() else None
            if operation and operation.outcome in (Outcome.OK, Outcome.INVALID):
                primaries[register.slot] = address
                return operation
            if operation and operation.result.startswith("MOVED "):
                primaries[register.slot] = operation.result.split()[2]
        await asyncio.sleep(RETRY_INTERVAL_S)
        return None

    async def _run_routed_client(self, view: View) -> None:
        pool = self._create_pool()
        primaries: dict[int, str] = {}
        while self._is_generating_load:
            actions = random.choices([Action.READ, None], k=random.choice([1, 1, 1, 2, 4]))
            await self._send_to_primary(view, pool, primaries, self._choose_register(), actions)

    async def _run_probe(self, view: View, address: str) -> None:
        pool = self._create_pool()
        while self._is_generating_load:
            connection = await pool.get_connection(address)
            if connection and connection.get_pending_count() < MAX_PENDING_COMMANDS:
                # A write delays the replies behind it, so reads must be able to go first.
                action = None if random.random() < 0.1 else Action.READ
                self._send_request(connection, self._choose_register_of_copy(view, address), action)
            await asyncio.sleep(PROBE_INTERVAL_S)

    async def _run_replica_reader(self, view: View, address: str) -> None:
        pool = self._create_pool(("READONLY",))
        while self._is_generating_load:
            if connection := await pool.get_connection(address):
                register = self._choose_register_of_copy(view, address)
                if random.random() < 0.1:
                    self._send_request(connection, register, None)
                await asyncio.wait([self._send_request(connection, register, Action.REPLICA_READ)])
            await asyncio.sleep(REPLICA_READ_INTERVAL_S if connection else RETRY_INTERVAL_S)

    def _schedule_resend(self, resend: Resend) -> None:
        outcome = resend.operation.outcome
        if outcome == Outcome.UNKNOWN or (outcome == Outcome.OK and random.random() < 0.1):
            self._resends.append(resend)

    async def _run_resender(self) -> None:
        pool = self._create_pool()
        while self._is_generating_load:
            await asyncio.sleep(RESEND_INTERVAL_S)
            for resend in [self._resends.popleft() for _ in range(len(self._resends))]:
                view = random.choice(self._views)
                primary = view.find_addresses(resend.register.slot)[:1]
                if connection := await pool.get_connection((primary or view.addresses)[0]):
                    connection.send_commands(
                        resend.request.commands,
                        partial(self._record_resend, resend, connection.address),
                    )
                else:
                    self._resends.append(resend)

    def _record_resend(self, resend: Resend, address: str, replies: list[Any]) -> None:
        """All sends of a token are one operation, which ends with the first reply."""
        operation = resend.operation
        outcome, result = classify_replies(resend.request, replies)
        if outcome in (Outcome.REFUSED, Outcome.UNKNOWN):
            self._resends.append(resend)
        elif operation.outcome == Outcome.UNKNOWN:
            operation.outcome, operation.result, operation.address = outcome, result, address
            operation.end_ns, operation.connection_id = time.monotonic_ns(), next(connection_ids)
        elif result != operation.result:
            operation.outcome = Outcome.INVALID
            operation.result = f"{operation.result}, but {result} when resent"

    async def _read_all_registers(self, timeout_s: float) -> None:
        self._is_generating_load = False
        view = self._views[0]
        pool, replica_pool = self._create_pool(), self._create_pool(("READONLY",))
        primaries: dict[int, str] = {}
        for register in list(self._all_registers):
            deadline = time.monotonic() + timeout_s
            while True:
                read = await self._send_to_primary(view, pool, primaries, register, [Action.READ])
                if read and await self._do_replicas_agree(view, replica_pool, register, read):
                    break
                if time.monotonic() > deadline:
                    raise TimeoutError(
                        f"the copies of {register.key} (slot {register.slot}) did not agree "
                        f"within {timeout_s} s; the primary's last answer was {read}"
                    )
                await asyncio.sleep(RETRY_INTERVAL_S)

    async def _do_replicas_agree(
        self, view: View, pool: ConnectionPool, register: Register, primary_read: Operation
    ) -> bool:
        for address in view.find_addresses(register.slot)[1:]:
            connection = await pool.get_connection(address)
            if not connection:
                return False
            answered = self._send_request(connection, register, Action.REPLICA_READ)
            await asyncio.wait([answered], timeout=REQUEST_TIMEOUT_S)
            if not answered.done() or answered.result().result != primary_read.result:
                return False
        return True


def summarize_history(operations: list[Operation]) -> dict[str, int]:
    """Counts the requests by kind and outcome."""
    counts: Counter[str] = Counter()
    for operation in operations:
        if operation.action != Action.EXPIRE:
            kind = operation.action if operation.action in READ_ACTIONS else "write"
            counts[f"{kind}_{operation.outcome}"] += 1
    return dict(sorted(counts.items()))
