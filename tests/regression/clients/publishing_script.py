"""Pipelines a write that gets MOVED, and a script that writes and publishes."""

from regression.clients.client_helpers import PushConnection, check_reply, send_pipeline
from regression.scenario import IS_CONTROL, Connection, ErrorReply, HealthyCluster

SETTINGS = ["--set", "log.lease_duration=5s", "--set", "server.write_timeout=20s"]
SCRIPT = "redis.call('INCR', KEYS[1]) return redis.call('PUBLISH', 'news', 'changed')"


def run_script_behind_moved_write(get_address):
    with HealthyCluster(2, "--workers", 1, *SETTINGS) as cluster:
        address = get_address(cluster)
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
