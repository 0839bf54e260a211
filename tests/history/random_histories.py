"""Generates valid and damaged histories of one key, to test checkers with."""

import random
from dataclasses import replace

from history.operations import STORE_ACTIONS, Action, Operation, Outcome, compute_next_state

REGISTER_ACTIONS = [Action.READ, Action.READ, Action.TAKE, *STORE_ACTIONS]
COUNTER_ACTIONS = [Action.READ, Action.INCREMENT]
MAX_HALF_DURATION_NS = 35
INTERVAL_NS = 10


def generate_valid_history(
    generator: random.Random, operation_count: int, has_replica_reads: bool = True
) -> list[Operation]:
    """Executes operations in sequence, then widens each one's interval around its instant."""
    actions = generator.choice([REGISTER_ACTIONS, REGISTER_ACTIONS, COUNTER_ACTIONS])
    operations = []
    states: list[int | None] = [None]
    replica_position = 0
    expiring_values = set()
    for index in range(1, operation_count + 1):
        action = generator.choice(actions)
        instant_ns = index * INTERVAL_NS
        operation = Operation(
            key="key",
            action=action,
            argument=index if action in STORE_ACTIONS else None,
            connection_id=index,
            start_ns=instant_ns - generator.randrange(MAX_HALF_DURATION_NS),
            end_ns=instant_ns + generator.randrange(MAX_HALF_DURATION_NS),
            outcome=generator.choices([Outcome.OK, Outcome.UNKNOWN, Outcome.REFUSED], [8, 1, 1])[0],
        )
        operations.append(operation)
        if states[-1] in expiring_values and generator.random() < 0.5:
            states.append(None)
        if action == Action.SWAP and generator.random() < 0.3:
            expiring_values.add(index)
            operations.append(replace(operation, action=Action.EXPIRE, outcome=Outcome.UNKNOWN))
        if operation.has_observed_state():
            operation.result = states[-1]
        if action == Action.READ and has_replica_reads and generator.random() < 0.4:
            replica_position = generator.randrange(replica_position, len(states))
            operation.action, operation.result = Action.REPLICA_READ, states[replica_position]
            operation.connection_id, operation.start_ns = 0, instant_ns
        is_lost = operation.outcome == Outcome.UNKNOWN and generator.random() < 0.5
        if operation.outcome != Outcome.REFUSED and not is_lost:
            states.append(compute_next_state(operation, states[-1]))
    return operations


def damage_history(generator: random.Random, operations: list[Operation]) -> None:
    """Gives one operation the result of a nearby one. The history may stay valid."""
    observers = [operation for operation in operations if operation.has_observed_state()]
    if observers:
        index = generator.randrange(len(observers))
        neighbors = observers[max(0, index - 5) : index + 6]
        observers[index].result = generator.choice(neighbors).result
