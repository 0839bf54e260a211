"""A subscriber stays connected although its node has dropped messages that awaited a confirmation.

1. A cluster with a stored user has a subscriber on data-c1. The traffic of the log nodes is
   delayed, so that a confirmation of the users is slow.
2. data-b1 restarts, and its new channel makes data-c1 hold messages. The control omits that.
3. A client of data-a1 publishes more than data-c1 holds.
4. The subscriber must get the messages beyond that limit, or be disconnected.
"""

from regression.clients.client_helpers import (
    PushConnection,
    check_reply,
    get_site_address,
    send_pipeline,
)
from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main, wait_until

MESSAGE, HELD_COUNT, MESSAGE_COUNT = "x" * (1 << 20), 16, 24
# The other queues of messages have 1% of the memory, and must not overflow.
SETTINGS = ["--set", "data_nodes.max_memory=16GiB", "--set", "log.lease_duration=5s"]


def main():
    with HealthyCluster(1, "--workers", 1, *SETTINGS) as cluster:
        publisher = Connection(get_site_address(cluster, "a"), 30)
        check_reply(publisher.call("ACL", "SETUSER", "game"), "OK")
        subscriber = PushConnection(get_site_address(cluster, "c"))
        subscriber.send("SUBSCRIBE", "news")
        check_reply(subscriber.get_push(30), ["subscribe", "news", 1])
        cluster.run_local("delay", "log-a1", "log-b1", "--delay-ms", 300)
        if not IS_CONTROL:
            cluster.run_local("kill", "data-b1")
            cluster.run_local("start", "data-b1")
        send_pipeline(publisher, *[("PUBLISH", "news", MESSAGE)] * MESSAGE_COUNT)
        published_count = [publisher.receive() for _ in range(MESSAGE_COUNT)].count(0)
        cluster.run_local("heal")
        messages = []

        def receive_messages():
            publisher.call("PUBLISH", "news", "end")
            messages.extend(push[2] for push in iter(lambda: subscriber.get_push(0), None))
            return subscriber.is_closed or "end" in messages

        wait_until(receive_messages, 60, "the last message or a disconnection")
    received_count = messages.count(MESSAGE)
    # A gap before the limit has another cause, such as a channel that has closed.
    return (
        "end" not in messages or not HELD_COUNT <= received_count < published_count,
        f"got {received_count} of {published_count} messages; still connected: {'end' in messages}",
    )


run_main(main)
