"""On a site address, a write that gets MOVED also drops the messages of the requests before it.

1. A client of site b's address sends one pipeline: a script and a transaction that each write and
   publish, a SET of another shard's key, and a GET. The control omits GET.
2. The script and the transaction succeed, and follow no failed write. There is no fault, so the
   subscriber must get both messages, as it does on a direct address.
"""

from regression.clients.client_helpers import (
    PushConnection,
    check_reply,
    get_site_address,
    hand_over_shard,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main

SCRIPT = "redis.call('SET', KEYS[1], 1) redis.call('PUBLISH', 'results', 'script') return 1"
OWN_KEY, FOREIGN_KEY = "b", "a"


def list_messages(address):
    subscriber, publisher = PushConnection(address), Connection(address)
    subscriber.send("SUBSCRIBE", "results")
    check_reply(subscriber.get_push()[0], "subscribe")
    check_reply(publisher.call("SET", OWN_KEY, 0), "OK")
    commands = [
        ("EVAL", SCRIPT, 1, OWN_KEY),
        ("MULTI",),
        ("SET", OWN_KEY, 2),
        ("PUBLISH", "results", "transaction"),
        ("EXEC",),
        ("SET", FOREIGN_KEY, 1),
        *([] if IS_CONTROL else [("GET", OWN_KEY)]),
    ]
    send_pipeline(publisher, *commands)
    replies = [publisher.receive() for _ in commands]
    check_reply([replies[0], replies[4][0], replies[5].split()[0]], [1, "OK", "MOVED"])
    return [push[2] for push in iter(lambda: subscriber.get_push(1), None)]


def main():
    with Cluster(2, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        direct_messages = list_messages(cluster.get_primary()["address"])
        site_messages = list_messages(get_site_address(cluster, "b"))
        return (
            direct_messages == site_messages == ["script", "transaction"],
            f"expected both messages; direct got {direct_messages}, site got {site_messages}",
        )


run_main(main)
