"""`CONFIG SET timeout` closes only idle connections. Valkey 9.1 keeps all three of these open.

With a timeout of 3 s (the control leaves it at 0), on a site address:
1. A consumer waits for 5 s in BLMOVE, gets an element, works for 1.5 s, and removes the element
   from its own list.
2. A MONITOR connection receives commands meanwhile.
3. A client sends one SET in parts, 0.25 s apart, for 5 s.
"""

import contextlib
import time

from regression.scenario import IS_CONTROL, NO_REPLY, Cluster, Connection, SetupError, run_main

PART_COUNT = 20


def call_unless_closed(connection, *arguments):
    with contextlib.suppress(OSError):
        return connection.call(*arguments)
    return NO_REPLY


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        address = cluster.get_status()["sites"][1]["client_address"]
        producer = Connection(address)
        if (reply := producer.call("CONFIG", "SET", "timeout", 0 if IS_CONTROL else 3)) != "OK":
            raise SetupError(f"CONFIG SET got {reply!r}")
        consumer, monitor, uploader = (Connection(address) for _ in range(3))
        consumer.send("BLMOVE", "{jobs}:ready", "{jobs}:running", "LEFT", "LEFT", 0)
        monitor.call("MONITOR")
        uploader.socket.sendall(b"*3\r\n$3\r\nSET\r\n$6\r\nreplay\r\n$%d\r\n" % PART_COUNT)
        for part in [b"x"] * PART_COUNT + [b"\r\n"]:
            time.sleep(0.25)
            producer.call("PING")
            with contextlib.suppress(OSError):
                uploader.socket.sendall(part)
        upload_reply = uploader.receive()
        producer.call("RPUSH", "{jobs}:ready", "match-1")
        if (reply := consumer.receive()) != "match-1":
            raise SetupError(f"BLMOVE got {reply!r}")
        time.sleep(1.5)
        removal_reply = call_unless_closed(consumer, "LREM", "{jobs}:running", 1, "match-1")
        Connection(address).call("ECHO", "last-command")
        while (line := monitor.receive()) is not NO_REPLY and "last-command" not in line:
            pass
        outcomes = {
            "consumer": removal_reply == 1,
            "monitor": line is not NO_REPLY,
            "uploader": upload_reply == "OK",
        }
        closed_names = [name for name, is_open in outcomes.items() if not is_open]
        return (
            not closed_names,
            f"expected no active connection to be closed; closed: {closed_names}",
        )


run_main(main)
