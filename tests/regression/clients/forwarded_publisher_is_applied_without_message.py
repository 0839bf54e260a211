"""On a site address, a request behind a failed write is applied, but its message is dropped.

1. A pipeline has a write that the gateway or the primary refuses, BLPOP, and a request that
   increments a counter and publishes. In the control, the write succeeds.
2. After the write's reply, the client sends the publishing request again. Then BLPOP ends.
3. The first request must be refused as a whole. The second must succeed, although it follows that
   refusal, and the counter must agree with the messages.
"""

import itertools

from regression.clients.client_helpers import check_reply, get_site_address, send_pipeline
from regression.clients.publishing_script import SETTINGS
from regression.scenario import IS_CONTROL, Connection, ErrorReply, HealthyCluster, run_main

MEMORY_LIMIT = ["--set", "data_nodes.max_memory=256MiB"]
# The first shard owns "b", and the second "a".
FAILING_WRITES = {
    "MOVED": ("SET", "a", 1),
    "OOM": ("SETRANGE", "{b}large", 400_000_000, "x"),
}


def list_publishers(channel):
    script = f"redis.call('INCR', KEYS[1]) redis.call('PUBLISH', '{channel}', 'changed')"
    return [
        [("EVAL", script, 1, "b")],
        [("EVAL", script + " for index = 1, 3000000 do end", 1, "b")],
        [("MULTI",), ("INCR", "b"), ("PUBLISH", channel, "changed"), ("EXEC",)],
        [("MULTI",), ("EVAL", script, 1, "b"), ("EXEC",)],
    ]


def run_pipeline(client, other_client, write, publisher):
    """Returns the error codes of both publishing requests, and the counter."""
    check_reply(client.call("SET", "b", 0), "OK")
    send_pipeline(client, write, ("BLPOP", "{b}list", 0), *publisher)
    client.receive()
    send_pipeline(client, *publisher)
    check_reply(other_client.call("RPUSH", "{b}list", "element"), 1)
    check_reply(client.receive(), ["{b}list", "element"])
    replies = [[client.receive() for _ in publisher][-1] for _ in range(2)]
    codes = [reply.split()[0] if isinstance(reply, ErrorReply) else None for reply in replies]
    return codes, int(client.call("GET", "b"))


def count_messages(client, subscriber, channel):
    client.call("PUBLISH", channel, "end")
    count = 0
    while (message := subscriber.receive()) != ["message", channel, "end"]:
        check_reply(message, ["message", channel, "changed"])
        count += 1
    return count


def main():
    with HealthyCluster(2, "--workers", 1, *SETTINGS, *MEMORY_LIMIT) as cluster:
        for site in "abc":
            address = get_site_address(cluster, site)
            client, other_client, subscriber = (Connection(address, 30) for _ in range(3))
            check_reply(client.call("CLIENT", "SETINFO", "LIB-NAME", "redis-py"), "OK")
            check_reply(subscriber.call("SUBSCRIBE", site), ["subscribe", site, 1])
            cases = itertools.product(FAILING_WRITES.items(), list_publishers(site))
            for (code, write), publisher in cases:
                write = ("SET", "b", 0) if IS_CONTROL else write
                actual = run_pipeline(client, other_client, write, publisher)
                actual += (count_messages(client, subscriber, site),)
                expected = ([None, None], 2, 2) if IS_CONTROL else ([code, None], 1, 1)
                if actual != expected:
                    return False, f"{publisher} on {address}: expected {expected}; got {actual}"
    return True, "each request was refused, or has published its message"


run_main(main)
