"""A script commits and reports a receiver, but its message is dropped behind an unrelated MOVED.

1. One connection sends a write of another shard's key, as a multiplexing client does after a slot
   move, and then a script that writes and publishes. The control sends only the script.
2. If the script succeeds, the subscriber must get its message. The client resends only the write.
"""

from regression.clients.client_helpers import PushConnection, check_reply, send_pipeline
from regression.scenario import IS_CONTROL, Connection, ErrorReply, HealthyCluster, run_main

KNOWN_ISSUE = "a script behind a failed write loses its messages without an error"
SETTINGS = ["--set", "log.lease_duration=5s", "--set", "server.write_timeout=20s"]
SCRIPT = "redis.call('INCR', KEYS[1]) return redis.call('PUBLISH', 'news', 'changed')"


def main():
    with HealthyCluster(2, "--workers", 1, *SETTINGS) as cluster:
        address = cluster.get_primary()["address"]
        subscriber, client = PushConnection(address), Connection(address, 30)
        subscriber.send("SUBSCRIBE", "news")
        check_reply(subscriber.get_push(), ["subscribe", "news", 1])
        # The first shard owns "b", and the second "a".
        commands = [*([] if IS_CONTROL else [("SET", "a", 1)]), ("EVAL", SCRIPT, 1, "b")]
        send_pipeline(client, *commands)
        replies = [client.receive() for _ in commands]
        message = subscriber.get_push(3)
        return (
            message is not None or isinstance(replies[-1], ErrorReply),
            f"expected a message or an error; got the message {message} and the replies {replies}",
        )


run_main(main)
