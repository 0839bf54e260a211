"""KeelKV shows half of a transaction of the source, although all its keys are in one slot.

1. The import follows a standalone source. Two sets with one hash tag hold one item, and `gold`
   holds its price.
2. A client of the source repeats MULTI, DECRBY gold, SMOVE shop inventory, EXEC, and then the
   reverse.
3. A client of KeelKV reads `gold` and the inventory in one transaction. It must see both changes or
   neither.
Control: SREM and SADD replace SMOVE.
"""

import threading
import time

from regression.scenario import IS_CONTROL, Connection, run_main
from regression.migration.sources import Scenario, call_pipelined


def make_trade(amount, origin, destination):
    moves = (
        [("SREM", origin, "sword"), ("SADD", destination, "sword")]
        if IS_CONTROL
        else [("SMOVE", origin, destination, "sword")]
    )
    return [("MULTI",), ("INCRBY", "{p}gold", amount), *moves, ("EXEC",)]


def main():
    with Scenario() as scenario:
        source = scenario.start_server()
        source.call("SET", "{p}gold", 100)
        source.call("SADD", "{p}shop", "sword")
        scenario.start_import(source).wait_until_following()
        deadline = time.monotonic() + 10

        def write_trades():
            connection = Connection(source.address)
            trades = make_trade(-100, "{p}shop", "{p}inventory") + make_trade(
                100, "{p}inventory", "{p}shop"
            )
            while time.monotonic() < deadline:
                call_pipelined(connection, trades * 50)
                time.sleep(0.01)

        writer = threading.Thread(target=write_trades)
        writer.start()
        reader, states = Connection(scenario.list_primaries()[0]), []
        while time.monotonic() < deadline:
            states.append(
                call_pipelined(
                    reader, [("MULTI",), ("GET", "{p}gold"), ("SCARD", "{p}inventory"), ("EXEC",)]
                )[-1]
            )
        writer.join()
        partial_states = [state for state in states if state in (["0", 0], ["100", 1])]
        return (
            not partial_states,
            (
                f"expected [gold, items] to be [100, 0] or [0, 1]; {len(partial_states)} of"
                f" {len(states)} reads saw another state, such as {partial_states[:1]}"
            ),
        )


run_main(main)
