"""Clients that alternate between direct and site addresses, and know each right reply."""

import itertools
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any

from harness import SITES, ClusterClient, Connection, LocalCluster, ReplyError
from harness.client_sites import get_site_addresses
from history.recorder import is_refusal
from history.sequential_clients import RETRY_INTERVAL_S, ClientStopped, SequentialClient

DIRECT = "direct"
VIEWS = (DIRECT, *SITES)
# This exceeds the longest wait in docs/developers/clients.md, plus any pause of a node.
REPLY_TIMEOUT_S = 50

Command = tuple[object, ...]


class Router:
    """Keeps one connection for each address of a view, and follows MOVED."""

    def __init__(self, cluster: LocalCluster, view: str) -> None:
        seeds = cluster.seed_addresses if view == DIRECT else get_site_addresses(cluster, view)
        self._seeds = itertools.cycle(seeds)
        self._seed = next(self._seeds)
        self._addresses: dict[str, str] = {}
        self._connections: dict[str, Connection] = {}

    def get_address(self, tag: str) -> str:
        return self._addresses.get(tag, self._seed)

    def handle_failure(self, tag: str, error: Exception) -> None:
        if isinstance(error, ReplyError) and error.code == "MOVED":
            self._addresses[tag] = error.message.split()[2]
        elif isinstance(error, OSError):
            self._addresses.pop(tag, None)
            self._seed = next(self._seeds)

    def execute_pipeline(self, tag: str, commands: list[Command]) -> list[Any]:
        address = self.get_address(tag)
        try:
            if address not in self._connections:
                self._connections[address] = Connection(address, REPLY_TIMEOUT_S)
            replies = self._connections[address].execute_pipeline(commands)
        except TimeoutError:
            raise AssertionError(f"{address} did not answer {commands!r:.2000}") from None
        except OSError as error:
            if address in self._connections:
                self._connections.pop(address).close()
            self.handle_failure(tag, error)
            raise
        for reply in replies:
            if isinstance(reply, ReplyError):
                self.handle_failure(tag, reply)
        return replies


@dataclass(frozen=True)
class SlotState:
    """Represents the values of the keys with one hash tag."""

    count: int = 0
    text: str = ""
    queue: tuple[str, ...] = ()
    score: int = 0
    copied_score: int = 0


@dataclass
class Request:
    """`apply` returns the next state and the reply to the last of `commands`."""

    commands: list[Command]
    apply: Callable[[SlotState], tuple[SlotState, Any]]
    is_read: bool = False


def format_number(value: int) -> str | None:
    return str(value) if value else None


def list_reads(tag: str) -> list[Request]:
    reads: list[tuple[Command, Callable[[SlotState], tuple[SlotState, Any]]]] = [
        (("GET", f"{tag}count"), lambda state: (state, format_number(state.count))),
        (("GET", f"{tag}text"), lambda state: (state, state.text or None)),
        (("LRANGE", f"{tag}queue", 0, -1), lambda state: (state, list(state.queue))),
        (("ZSCORE", f"{tag}board", "own"), lambda state: (state, format_number(state.score))),
        (("ZSCORE", f"{tag}copy", "own"), lambda state: (state, format_number(state.copied_score))),
    ]
    return [Request([command], apply, is_read=True) for command, apply in reads]


def list_other_requests(tag: str, request_id: int, member_count: int) -> list[Request]:
    count, text, queue, board = (tag + name for name in ("count", "text", "queue", "board"))
    element = f"element {request_id} " * 20
    script = "redis.call('ZCARD', KEYS[2]) return redis.call('INCR', KEYS[1])"
    block: list[Command] = [("MULTI",), ("INCR", count), ("STRLEN", text), ("EXEC",)]

    def increment(state: SlotState) -> tuple[SlotState, Any]:
        return replace(state, count=state.count + 1), state.count + 1

    def run_block(state: SlotState) -> tuple[SlotState, Any]:
        return increment(state)[0], [state.count + 1, len(state.text)]

    def append_text(state: SlotState) -> tuple[SlotState, Any]:
        return replace(state, text=state.text + element), len(state.text + element)

    def push_element(state: SlotState) -> tuple[SlotState, Any]:
        return replace(state, queue=(*state.queue, element)), len(state.queue) + 1

    def pop_element(state: SlotState) -> tuple[SlotState, Any]:
        reply = [queue, state.queue[0]] if state.queue else None
        return replace(state, queue=state.queue[1:]), reply

    def raise_score(state: SlotState) -> tuple[SlotState, Any]:
        return replace(state, score=state.score + 1), str(state.score + 1)

    def copy_board(state: SlotState) -> tuple[SlotState, Any]:
        return replace(state, copied_score=state.score), member_count + bool(state.score)

    return [
        Request([("INCR", count)], increment),
        Request([("EVAL", script, 2, count, board)], increment),
        Request([("IDEMPOTENT", f"{tag}{request_id}", "INCR", count)], increment),
        Request(block, run_block),
        Request([("WATCH", count), *block], run_block),
        Request([("APPEND", text, element)], append_text),
        Request([("GETDEL", text)], lambda state: (replace(state, text=""), state.text or None)),
        Request([("RPUSH", queue, element)], push_element),
        Request([("BLPOP", queue, 0.005)], pop_element),
        Request([("ZINCRBY", board, 1, "own")], raise_score),
        Request([("ZUNIONSTORE", f"{tag}copy", 1, board)], copy_board),
        Request([("LREM", queue, 0, "absent")], lambda state: (state, 0)),
        Request([("ECHO", request_id)], lambda state: (state, str(request_id))),
    ]


def list_next_states(request: Request, reply: Any, states: set[SlotState]) -> set[SlotState]:
    """Returns the states that can follow one of `states` if `request` gets `reply`."""
    results = [request.apply(state) for state in states]
    if isinstance(reply, ReplyError):
        if reply.code == "UNCERTAIN":
            return states | {state for state, _ in results}
        # A pause can make any script or block exceed the time limit.
        is_refused = is_refusal(request.commands[-1][0], reply) or "undone" in reply.message
        return states if is_refused else set()
    if reply is None and request.commands[0][0] == "WATCH":
        return states
    return {state for state, expected in results if reply == expected}


class PipelineClient(SequentialClient):
    """Represents the only writer of its keys. Each pipeline goes to a random view, and is never
    resent.

    So each pipeline must see what the previous one was told through another site, a refused write
    must never apply, and the requests of a pipeline must apply in their order.
    """

    STEP_INTERVAL_S = 0
    TAG_COUNT = 6
    FILL_SCRIPT = "for i = 1, ARGV[1] do redis.call('ZADD', KEYS[1], i, 'member' .. i) end"

    def __init__(
        self, cluster: LocalCluster, seed: int, views: Sequence[str] = VIEWS, member_count: int = 20
    ) -> None:
        super().__init__(cluster, seed)
        self._member_count = member_count
        self.error_counts: Counter[str] = Counter()
        self.states: dict[str, SlotState] = {}
        self._routers = [Router(cluster, view) for view in views]
        self._new_tags = (f"{{pipeline{seed}:{index}}}" for index in itertools.count())
        self._request_ids = itertools.count()

    def run_step(self) -> None:
        if len(self.states) < self.TAG_COUNT:
            tag = next(self._new_tags)
            fill = ("EVAL", self.FILL_SCRIPT, 1, f"{tag}board", self._member_count)
            if self._execute(*fill, key=tag) is None:
                self.states[tag] = SlotState()
        for tag in self._random.sample(list(self.states), min(1, len(self.states))) * 5:
            if tag in self.states:
                self._run_pipeline(tag)

    def check_data(self, client: ClusterClient) -> None:
        for tag, state in self.states.items():
            for read in list_reads(tag):
                assert client.execute(*read.commands[0]) == read.apply(state)[1], read.commands

    def _run_pipeline(self, tag: str) -> None:
        """Abandons `tag` if a write has an unknown outcome, because it can apply at any time."""
        requests = [
            self._random.choice(
                list_reads(tag)
                + list_other_requests(tag, next(self._request_ids), self._member_count)
            )
            for _ in range(self._random.choice([1, 2, 5, 30]))
        ]
        may_be_stale = self._random.random() < 0.3
        commands: list[Command] = [("READONLY" if may_be_stale else "READWRITE",)]
        commands += [command for request in requests for command in request.commands]
        router, states = self._random.choice(self._routers), {self.states.pop(tag)}
        trace = [f"{router.get_address(tag)} from {states!r:.200}, after {commands[0]}"]
        try:
            replies = iter(router.execute_pipeline(tag, commands)[1:])
        except OSError as error:
            self.error_counts[type(error).__name__] += 1
            if isinstance(error, ConnectionRefusedError):
                (self.states[tag],) = states
            return
        codes = set()
        for request in requests:
            *queuing_replies, reply = itertools.islice(replies, len(request.commands))
            trace.append(f"{request.commands!r:.120}: {[*queuing_replies, reply]!r:.300}")
            if isinstance(reply, ReplyError):
                codes.add(reply.code)
                self.error_counts[reply.message] += reply.code != "MOVED"
            elif may_be_stale and request.is_read:
                continue
            next_states = list_next_states(request, reply, states)
            assert next_states, "\n".join(["the last reply is wrong", *trace])
            may_be_stale = may_be_stale and bool(states & next_states)
            states = next_states
            self.reply_count += 1
        if "UNCERTAIN" not in codes:
            (self.states[tag],) = states
        if codes:
            time.sleep(RETRY_INTERVAL_S)


class Cache:
    """Represents a client-side cache of the key `key`, which it drops with its connection."""

    def __init__(self, router: Router, key: str, setup_commands: list[Command]) -> None:
        self.value: int | None = None
        self._router = router
        self._key = key
        self._setup_commands = setup_commands
        self._connection: Connection | None = None

    def __repr__(self) -> str:
        address = self._connection and self._connection.address
        return f"{self._key} = {self.value} from {address} after {self._setup_commands}"

    def send_read(self) -> None:
        try:
            if not self._connection:
                self._connection = Connection(self._router.get_address(self._key), REPLY_TIMEOUT_S)
                for command in [("HELLO", 3), *self._setup_commands]:
                    self._connection.execute(*command)
            self._connection.send_command("GET", self._key)
        except (OSError, ReplyError) as error:
            self._disconnect(error)

    def receive_value(self) -> None:
        if (reply := self._receive_reply()) is not None:
            self.value = int(reply)

    def receive_invalidations(self) -> None:
        if self._connection:
            try:
                self._connection.send_command("PING")
            except OSError as error:
                self._disconnect(error)
            self._receive_reply()

    def _receive_reply(self) -> Any:
        try:
            while self._connection:
                reply = self._connection.read_reply()
                if isinstance(reply, ReplyError):
                    raise reply
                if not isinstance(reply, list):
                    return reply
                if reply[1] is None or self._key in reply[1]:
                    self.value = None
        except (OSError, ReplyError) as error:
            self._disconnect(error)
        return None

    def _disconnect(self, error: Exception) -> None:
        assert not isinstance(error, TimeoutError), f"no reply for {self}"
        if self._connection:
            self._connection.close()
        self._connection = self.value = None
        self._router.handle_failure(self._key, error)


class CacheClient(SequentialClient):
    """Writes a key while caches in every view read it. Each stale value must be invalidated."""

    STEP_INTERVAL_S = 0
    KEY_COUNT = 3
    TRACKING_MODES: Sequence[list[Command]] = (
        [("CLIENT", "TRACKING", "ON")],
        [("READONLY",), ("CLIENT", "TRACKING", "ON")],
        [("CLIENT", "TRACKING", "ON", "BCAST", "PREFIX", "cached")],
    )
    INVALIDATION_TIMEOUT_S: float = REPLY_TIMEOUT_S

    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        super().__init__(cluster, seed)
        self._token_ids = itertools.count()
        routers = [Router(cluster, view) for view in VIEWS]
        self._caches = {
            key: [Cache(router, key, mode) for router in routers for mode in self.TRACKING_MODES]
            for key in (f"cached{seed}:{index}" for index in range(self.KEY_COUNT))
        }

    def run_step(self) -> None:
        key = self._random.choice(list(self._caches))
        caches = self._caches[key]
        readers = [cache for cache in caches if cache.value is None]
        for cache in self._random.sample(readers, len(readers)):
            cache.send_read()
        value = self._execute("IDEMPOTENT", f"{{{key}}}{next(self._token_ids)}", "INCR", key)
        for cache in readers:
            cache.receive_value()
        self.reply_count += len(readers)
        if isinstance(value, ReplyError) and value.code == "OOM":
            return
        deadline = time.monotonic() + self.INVALIDATION_TIMEOUT_S
        while stale_caches := [cache for cache in caches if cache.value not in (None, value)]:
            assert time.monotonic() < deadline, f"the value is {value}, but {stale_caches}"
            if self._is_aborted:
                raise ClientStopped
            for cache in stale_caches:
                cache.receive_invalidations()
            time.sleep(0.001)
