"""After a half-close, a batch ends unexecuted at a BLPOP that cannot block.

1. A client sends AUTH, RPUSH, BLPOP and SET at once, and closes its sending side, as `nc -N` does.
   The control keeps it open.
2. The list has an element when BLPOP runs, so all four commands must get their replies.
"""

import socket

from regression.clients.client_helpers import check_reply, send_pipeline
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main

KNOWN_ISSUE = "half-close drops pop with ready element"
IS_RACE_DEPENDENT = True  # AUTH can finish before the half-close arrives.


def main():
    with Cluster(1, "--workers", 1, "--site-delay-ms", 5) as cluster:
        cluster.wait_until_healthy()
        address = cluster.get_primary()["address"]
        rules = ("on", ">secret", "~*", "+@all")
        check_reply(Connection(address).call("ACL", "SETUSER", "batch", *rules), "OK")
        client = Connection(address)
        commands = [
            ("AUTH", "batch", "secret"),
            ("RPUSH", "jobs", "job"),
            ("BLPOP", "jobs", 1),
            ("SET", "done", 1),
        ]
        send_pipeline(client, *commands)
        if not IS_CONTROL:
            client.socket.shutdown(socket.SHUT_WR)
        replies = [client.receive() for _ in commands]
        expected = ["OK", 1, ["jobs", "job"], "OK"]
        return replies == expected, f"expected {expected}; got {replies}"


run_main(main)
