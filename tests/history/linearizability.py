"""Decides whether a history is linearizable.

Linearizability is compositional, so each key is searched alone: depth first over (set of
linearized operations, register state), as in Wing and Gong's algorithm with Lowe's memoization.
Two constraints go beyond plain linearizability: pipelined operations of one connection take
effect in the order sent, and a replica read has no lower time bound.

Sets of operations are bit masks, indexed by position in order of `start_ns`.
"""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import accumulate
from operator import or_

from history.operations import (
    READ_ACTIONS,
    STORE_ACTIONS,
    Action,
    Operation,
    Outcome,
    compute_next_state,
)

MAX_SEARCH_STATES_PER_KEY = 2_000_000
MAX_REPORTED_OPERATIONS = 12

State = int | None


@dataclass
class Violation:
    key: str
    description: str
    operations: list[Operation]

    def __str__(self) -> str:
        return "\n  ".join([f"{self.key}: {self.description}", *map(str, self.operations)])


def iterate_bits(mask: int) -> Iterator[int]:
    while mask:
        lowest_bit = mask & -mask
        yield lowest_bit.bit_length() - 1
        mask ^= lowest_bit


def remove_irrelevant_operations(operations: list[Operation]) -> list[Operation]:
    """Removes the operations that no valid order needs.

    A store of unknown outcome whose value nobody saw may as well not have happened, except that
    together with its expiry it acts as a deletion.
    """
    observed = {operation.result for operation in operations if operation.has_observed_state()}
    expiring = {operation.argument for operation in operations if operation.action == Action.EXPIRE}
    relevant = []
    for operation in operations:
        if operation.outcome == Outcome.OK:
            relevant.append(operation)
        elif operation.outcome != Outcome.UNKNOWN or operation.action in READ_ACTIONS:
            continue
        elif operation.action not in STORE_ACTIONS or operation.argument in observed:
            relevant.append(operation)
        elif operation.argument in expiring and operation.action != Action.PUT_IF_ABSENT:
            relevant.append(replace(operation, action=Action.TAKE, argument=None))
    return relevant


class RegisterSearch:
    """Searches for a valid order of the operations of one key."""

    def __init__(self, operations: list[Operation]) -> None:
        relevant = remove_irrelevant_operations(operations)
        self._operations = sorted(relevant, key=lambda operation: operation.start_ns)
        self._required = 0
        # Operations that may change the state.
        self._mutations = 0
        # By state: operations that returned it, and those among them that left it unchanged.
        self._observers: dict[State, int] = defaultdict(int)
        self._readers: dict[State, int] = defaultdict(int)
        for index, operation in enumerate(self._operations):
            self._classify_operation(operation, 1 << index)
        self._time_predecessors = self._compute_time_predecessors()
        self._predecessors = self._compute_predecessors()

    def find_violation(self) -> Violation | None:
        start = (self._linearize_readers(0, None), None)
        stack: list[tuple[int, State]] = [start]
        visited = set(stack)
        deepest = stack[0]
        while stack:
            done, state = stack.pop()
            if not self._required & ~done:
                return None
            if (done & self._required).bit_count() > (deepest[0] & self._required).bit_count():
                deepest = (done, state)
            successors = [node for node in self._expand_node(done, state) if node not in visited]
            visited.update(successors)
            # Acknowledged operations are tried first, the earliest first.
            successors.sort(key=lambda node: bool(node[0] & ~done & ~self._required))
            stack.extend(reversed(successors))
            if len(visited) > MAX_SEARCH_STATES_PER_KEY:
                return self._describe_node(*deepest, f"undecided after {len(visited)} states")
        return self._describe_node(*deepest, "not linearizable")

    def _classify_operation(self, operation: Operation, bit: int) -> None:
        if operation.outcome == Outcome.OK:
            self._required |= bit
        if operation.has_observed_state():
            self._observers[operation.result] |= bit
            if compute_next_state(operation, operation.result) == operation.result:
                self._readers[operation.result] |= bit
                return
        self._mutations |= bit

    def _compute_time_predecessors(self) -> list[int]:
        """Returns, for each operation, the acknowledged operations that ended before it started."""
        ends = sorted(
            (self._operations[index].end_ns, index) for index in iterate_bits(self._required)
        )
        ended_masks = [0, *accumulate((1 << index for _, index in ends), or_)]
        return [
            ended_masks[bisect_left(ends, (operation.start_ns, -1))]
            for operation in self._operations
        ]

    def _compute_predecessors(self) -> list[int]:
        predecessors = []
        previous_by_connection: dict[int, int] = {}
        previous_by_unknown_action: dict[Action, int] = {}
        for index, operation in enumerate(self._operations):
            mask = 0 if operation.action == Action.REPLICA_READ else self._time_predecessors[index]
            if operation.outcome == Outcome.OK:
                mask |= previous_by_connection.get(operation.connection_id, 0)
                previous_by_connection[operation.connection_id] = 1 << index
            elif operation.argument is None:
                # Such operations are interchangeable, so one order of them is enough.
                mask |= previous_by_unknown_action.get(operation.action, 0)
                previous_by_unknown_action[operation.action] = 1 << index
            predecessors.append(mask)
        return predecessors

    def _linearize_readers(self, done: int, state: State) -> int:
        """Adds every enabled operation that leaves `state` unchanged; that is never wrong."""
        while True:
            before = done
            for index in iterate_bits(self._readers[state] & ~done):
                if not self._predecessors[index] & ~done:
                    done |= 1 << index
            if done == before:
                return done

    def _expand_node(self, done: int, state: State) -> Iterator[tuple[int, State]]:
        for index in iterate_bits(self._mutations & ~done):
            if self._time_predecessors[index] & ~done:
                return
            operation = self._operations[index]
            if self._predecessors[index] & ~done:
                continue
            if operation.has_observed_state() and operation.result != state:
                continue
            next_state = compute_next_state(operation, state)
            next_done = done | 1 << index
            # A value never comes back, so its observers must all precede its replacement.
            has_pending_observer = state is not None and self._observers[state] & ~next_done
            if next_state != state and not has_pending_observer:
                yield self._linearize_readers(next_done, next_state), next_state

    def _describe_node(self, done: int, state: State, reason: str) -> Violation:
        """Lists the operations around the end of the longest valid prefix."""
        indexes = [
            *list(iterate_bits(done & self._mutations))[-2:],
            *iterate_bits(0 if state is None else self._observers[state] & ~done),
            *iterate_bits(self._required & ~done),
        ]
        reported = list(dict.fromkeys(indexes))[:MAX_REPORTED_OPERATIONS]
        return Violation(
            self._operations[0].key,
            f"{reason}; the longest valid prefix ends in state {state}",
            [self._operations[index] for index in reported],
        )


def find_reads_after_expiry(operations: list[Operation]) -> list[Operation]:
    """Returns the operations in which a primary showed a value that had passed its deadline."""
    deadlines_ns = {item.argument: item.deadline_ns for item in operations if item.deadline_ns}
    return [
        operation
        for operation in operations
        if operation.has_observed_state()
        and operation.action != Action.REPLICA_READ
        and operation.start_ns > deadlines_ns.get(operation.result, operation.start_ns)
    ]


def check_history(operations: Iterable[Operation]) -> list[Violation]:
    """Returns at most one violation per key; an empty list means that the history is valid."""
    operations_by_key: dict[str, list[Operation]] = defaultdict(list)
    for operation in operations:
        operations_by_key[operation.key].append(operation)
    violations = []
    for key, key_operations in operations_by_key.items():
        invalid = [item for item in key_operations if item.outcome == Outcome.INVALID]
        if invalid:
            violations.append(Violation(key, "invalid reply", invalid[:MAX_REPORTED_OPERATIONS]))
        elif late := find_reads_after_expiry(key_operations):
            violations.append(Violation(key, "expired value", late[:MAX_REPORTED_OPERATIONS]))
        elif violation := RegisterSearch(key_operations).find_violation():
            violations.append(violation)
    return violations
