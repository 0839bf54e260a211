"""WATCH and the ACL categories behave as in Valkey.

Each server reports whether a transaction commits after a command on its watched key, and whether
commands are in @admin. The control compares only SET.
"""

from regression.backup.backup_helpers import call_checked
from regression.migration.sources import Scenario
from regression.scenario import IS_CONTROL, Connection, run_main

KNOWN_ISSUE = "WATCH follows the logged changes, and ROLE and CLUSTER REPLICAS are not in @admin"

COMMANDS = [("SET", "text", "b"), ("APPEND", "text", ""), ("XSETID", "stream", "2-0")]


def describe_behavior(address):
    connection = Connection(address, 30)
    call_checked(connection, "SET", "text", "a")
    call_checked(connection, "XADD", "stream", "1-0", "field", "value")
    results = {}
    for command in COMMANDS[:1] if IS_CONTROL else COMMANDS:
        for request in (("WATCH", command[1]), command, ("MULTI",), ("EXISTS", command[1])):
            call_checked(connection, *request)
        results[f"{command[0]} aborts"] = call_checked(connection, "EXEC") is None
    admin_commands = call_checked(connection, "ACL", "CAT", "admin")
    for name in ["set"] if IS_CONTROL else ["role", "cluster|replicas"]:
        results[f"{name} in @admin"] = name in admin_commands
    return results


def main():
    with Scenario(1) as scenario:
        expected = describe_behavior(scenario.start_server().address)
        actual = describe_behavior(scenario.cluster.get_primary()["address"])
        return actual == expected, f"expected {expected}; got {actual}"


run_main(main)
