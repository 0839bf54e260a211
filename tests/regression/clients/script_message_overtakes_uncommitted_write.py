"""A message from a script or transaction does not wait for the earlier writes of its connection.

1. The sites are 5 ms apart, and all clients use the primary's direct address. There is no fault.
2. A publisher pipelines SET version N and a script that publishes N. In every second round it is a
   MULTI block.
   The control uses a plain PUBLISH.
3. When the subscriber has the message, a reader sends GET version, which must return N.
"""

from regression.clients.client_helpers import PushConnection, check_reply, send_pipeline
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


ROUND_COUNT = 40


def make_publish_commands(version):
    if IS_CONTROL:
        return [("PUBLISH", "versions", version)]
    if version % 2:
        return [("EVAL", "return redis.call('PUBLISH', 'versions', ARGV[1])", 0, version)]
    return [("MULTI",), ("EXISTS", "other"), ("PUBLISH", "versions", version), ("EXEC",)]


def main():
    with Cluster(1, "--workers", 1, "--site-delay-ms", 5) as cluster:
        cluster.wait_until_healthy()
        address = cluster.get_primary()["address"]
        subscriber, publisher, reader = (
            PushConnection(address),
            Connection(address),
            Connection(address),
        )
        subscriber.send("SUBSCRIBE", "versions")
        check_reply(subscriber.get_push(), ["subscribe", "versions", 1])
        check_reply(publisher.call("SET", "version", 0), "OK")
        stale_counts = [0, 0]
        for version in range(1, ROUND_COUNT + 1):
            commands = [("SET", "version", version), *make_publish_commands(version)]
            send_pipeline(publisher, *commands)
            check_reply(subscriber.get_push(), ["message", "versions", str(version)])
            stale_counts[version % 2] += reader.call("GET", "version") != str(version)
            for _ in commands:
                publisher.receive()
        return (
            not any(stale_counts),
            (
                f"expected each of {ROUND_COUNT} messages after the commit of its write; GET"
                f" returned the old value after {stale_counts[1]} messages from scripts and"
                f" {stale_counts[0]} from transactions"
            ),
        )


run_main(main)
