"""Keeps a command of a user pending on the primaries while that user is deleted."""

import time

from regression.scenario import Connection, SetupError, wait_until

USER_NAME = "former"
PAUSE_MS = 4000


def call_checked(connection, expected_reply, *arguments):
    if (reply := connection.call(*arguments)) != expected_reply:
        raise SetupError(f"expected {expected_reply} for {arguments[:3]}, got {reply}")


def fill_keyspace(connection, key_count, batch_size=1000):
    for first_index in range(0, key_count, batch_size):
        for index in range(first_index, first_index + batch_size):
            connection.send("SET", f"player:{index}", "value")
        if (replies := {connection.receive() for _ in range(batch_size)}) != {"OK"}:
            raise SetupError(f"the initial writes got {replies}")


def run_command_across_deletion(cluster, operator, address, command, deletes_user):
    """Returns the reply to `command`. If `deletes_user`, ACL DELUSER is acknowledged before any
    shard can execute it.
    """
    call_checked(operator, "OK", "ACL", "SETUSER", USER_NAME, "on", ">secret", "~*", "+@all")
    client = Connection(address, timeout_s=30)
    call_checked(client, "OK", "AUTH", USER_NAME, "secret")
    primary_addresses = [shard["primary"]["address"] for shard in cluster.get_status()["shards"]]
    pause_end_time = time.monotonic() + PAUSE_MS / 1000
    for primary_address in primary_addresses:
        call_checked(Connection(primary_address), "OK", "CLIENT", "PAUSE", PAUSE_MS, "ALL")
    client.send(*command)
    wait_until(
        lambda: f"cmd={command[0].lower()} user={USER_NAME}" in operator.call("CLIENT", "LIST"),
        3,
        "the command's start on the endpoint",
    )
    if deletes_user:
        call_checked(operator, 1, "ACL", "DELUSER", USER_NAME)
    if time.monotonic() >= pause_end_time:
        raise SetupError(f"the pause of {PAUSE_MS} ms ended too early")
    reply = client.receive()
    time.sleep(max(0.0, pause_end_time - time.monotonic()))
    return reply
