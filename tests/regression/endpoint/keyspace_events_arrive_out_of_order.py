"""After a short partition, an endpoint delivers a deposed primary's events behind its successor's.

1. A client of an endpoint and one of a router subscribe to `__keyevent@0__:set`.
2. One connection to that endpoint sets key:1, key:2 and so on, in a steady pipeline.
3. The primary's site is isolated (not with --control) until another primary has acknowledged a
   write.
4. Events may be lost, but those that arrive must be in the order of the writes.
"""

import itertools
import threading
import time

from regression.scenario import (
    IS_CONTROL,
    NO_REPLY,
    Cluster,
    Connection,
    SetupError,
    run_keelkv,
    run_main,
    wait_until,
)

ATTEMPT_COUNT = 4


def start_thread(function):
    threading.Thread(target=function, daemon=True).start()


def collect_events(address):
    """Returns a list that receives the number of each event's key."""
    subscriber, numbers = Connection(address, timeout_s=120), []
    if (reply := subscriber.call("SUBSCRIBE", "__keyevent@0__:set"))[0] != "subscribe":
        raise SetupError(f"SUBSCRIBE returned {reply!r}")

    def receive_events():
        while (message := subscriber.receive()) is not NO_REPLY:
            numbers.append(int(message[2].removeprefix("key:")))

    start_thread(receive_events)
    return numbers


def start_writes(address, stop_event):
    """Returns the lists of the sent and of the acknowledged key numbers."""
    writer, sent, acknowledged = Connection(address, timeout_s=120), [], []

    def send_writes():
        while not stop_event.wait(0.002):
            sent.append(len(sent))
            writer.send("SET", f"key:{sent[-1]}", 1)

    def receive_replies():
        for number, reply in enumerate(iter(writer.receive, NO_REPLY)):
            if reply == "OK":
                acknowledged.append(number)

    start_thread(send_writes)
    start_thread(receive_replies)
    return sent, acknowledged


def find_inversion(numbers):
    return next((pair for pair in itertools.pairwise(list(numbers)) if pair[1] <= pair[0]), None)


def main():
    with Cluster(1, "--workers", 1, "--site-delay-ms", 10, "--routers", "standalone") as cluster:
        cluster.wait_until_healthy()
        status = cluster.get_status()
        endpoint = status["sites"][1]["standalone_endpoints"][0]
        if (
            reply := Connection(endpoint, 30).call("CONFIG", "SET", "notify-keyspace-events", "E$")
        ) != "OK":
            raise SetupError(f"CONFIG SET returned {reply!r}")
        events = {
            "endpoint": collect_events(endpoint),
            "router": collect_events(status["routers"][1]["address"]),
        }
        stop_event = threading.Event()
        sent, acknowledged = start_writes(endpoint, stop_event)

        def wait_for_new_event():
            number = len(sent)
            wait_until(
                lambda: acknowledged[-1:] > [number] and events["endpoint"][-1:] > [number],
                30,
                "an event",
            )

        for _ in range(ATTEMPT_COUNT):
            if cluster.get_primary()["node"] == "data-b1":
                run_keelkv("cluster", "failover", "--address", endpoint, "--node", "data-b1")
            primary_site = cluster.get_primary()["node"][-2]
            wait_for_new_event()
            if not IS_CONTROL:
                cluster.run_local("isolate", primary_site)
            wait_for_new_event()
            cluster.run_local("heal")
            cluster.wait_until_healthy()
            time.sleep(1)
            if any(map(find_inversion, events.values())):
                break
        stop_event.set()
    inversions = {name: find_inversion(numbers) for name, numbers in events.items()}
    return (
        not any(inversions.values()),
        (
            f"expected {len(events['endpoint'])} events in the order of one connection's writes; "
            f"consecutive key numbers out of order: {inversions}"
        ),
    )


run_main(main)
