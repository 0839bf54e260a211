"""Defines the history format, and the sequential model that gives each operation its meaning.

Every key is a register that holds an integer or nothing. No value is written to a key twice.
"""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path
from typing import Any


class Action(StrEnum):
    """Each action except WRITE has the register's previous value as its result."""

    READ = "read"
    # May return any past state, but none older than the same connection has returned.
    REPLICA_READ = "replica_read"
    WRITE = "write"
    SWAP = "swap"
    PUT_IF_ABSENT = "put_if_absent"
    TAKE = "take"
    INCREMENT = "increment"
    # Removes the value `argument`. The server does this by itself, so its outcome is unknown.
    # `start_ns` is the earliest time at which the value may expire, and `deadline_ns` the latest.
    EXPIRE = "expire"


class Outcome(StrEnum):
    OK = "ok"
    # The server answered with an error that promises that the command was not executed.
    REFUSED = "refused"
    # The command takes effect at most once, at any time after `start_ns`.
    UNKNOWN = "unknown"
    # The reply, kept in `result`, is not one that the command may have.
    INVALID = "invalid"


READ_ACTIONS = (Action.READ, Action.REPLICA_READ)
STORE_ACTIONS = (Action.WRITE, Action.SWAP, Action.PUT_IF_ABSENT)


@dataclass(slots=True)
class Operation:
    """Represents one request. The operations of one `connection_id` appear in the order they were
    sent.
    """

    key: str
    action: Action
    argument: int | None
    connection_id: int
    start_ns: int
    end_ns: int | None = None
    outcome: Outcome = Outcome.UNKNOWN
    result: Any = None
    address: str = ""
    deadline_ns: int | None = None

    def is_acknowledged_write(self) -> bool:
        return self.outcome == Outcome.OK and self.action not in READ_ACTIONS

    def has_changed_state(self) -> bool:
        if self.outcome != Outcome.OK:
            return False
        return self.action == Action.WRITE or compute_next_state(self, self.result) != self.result

    def has_observed_state(self) -> bool:
        return self.outcome == Outcome.OK and self.action != Action.WRITE


def compute_next_state(operation: Operation, state: int | None) -> int | None:
    match operation.action:
        case Action.WRITE | Action.SWAP:
            return operation.argument
        case Action.PUT_IF_ABSENT:
            return operation.argument if state is None else state
        case Action.TAKE:
            return None
        case Action.INCREMENT:
            return (state or 0) + 1
        case Action.EXPIRE:
            return None if state == operation.argument else state
    return state


def save_history(operations: Iterable[Operation], path: Path) -> None:
    """Writes one JSON object per line."""
    with path.open("w") as output:
        for operation in operations:
            fields = {name: getattr(operation, name) for name in Operation.__slots__}
            output.write(json.dumps(fields) + "\n")


def load_history(path: Path) -> list[Operation]:
    with path.open() as lines:
        operations = [Operation(**json.loads(line)) for line in lines]
    for operation in operations:
        operation.action = Action(operation.action)
        operation.outcome = Outcome(operation.outcome)
    return operations
