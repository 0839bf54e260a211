"""CLIENT CACHING and CLIENT TRACKING inside MULTI succeed, but Valkey tracks reads that KeelKV does
not.

1. On the primary's direct address, without a fault, a connection runs one of three cases:
   OPTIN, then MULTI, CACHING YES, GET, EXEC; or MULTI, TRACKING ON, GET, EXEC;
   or OPTOUT, then MULTI, CACHING NO, GET of another key, EXEC, and then GET.
   The control sends the CLIENT command before MULTI.
2. Another client changes the key. Unless a command was refused, an invalidation must follow within
   2 s.
"""

import time

from regression.clients.client_helpers import PushConnection, check_reply
from regression.scenario import IS_CONTROL, Cluster, Connection, ErrorReply, run_main


def make_transaction(client_command, key):
    start = [client_command, ("MULTI",)] if IS_CONTROL else [("MULTI",), client_command]
    return [*start, ("GET", key), ("EXEC",)]


CASES = {
    "OPTIN": [
        ("CLIENT", "TRACKING", "ON", "OPTIN"),
        *make_transaction(("CLIENT", "CACHING", "YES"), "price"),
    ],
    "TRACKING ON": make_transaction(("CLIENT", "TRACKING", "ON"), "price"),
    "OPTOUT": [
        ("CLIENT", "TRACKING", "ON", "OPTOUT"),
        *make_transaction(("CLIENT", "CACHING", "NO"), "other"),
        ("GET", "price"),
    ],
}


def is_refusal(reply):
    return any(map(is_refusal, reply)) if isinstance(reply, list) else isinstance(reply, ErrorReply)


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        address = cluster.get_primary()["address"]
        writer, stale_cases = Connection(address), []
        for name, commands in CASES.items():
            check_reply(writer.call("SET", "price", "old"), "OK")
            time.sleep(0.1)
            reader = PushConnection(address)
            replies = [reader.call(*command) for command in commands]
            check_reply(writer.call("SET", "price", "new"), "OK")
            if not is_refusal(replies) and not reader.wait_for_invalidation("price", 2):
                stale_cases.append(name)
            reader.close()
        return (
            not stale_cases,
            f"expected an invalidation in each of {len(CASES)} cases; got none in {stale_cases}",
        )


run_main(main)
