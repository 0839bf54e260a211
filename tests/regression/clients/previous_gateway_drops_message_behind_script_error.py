"""In a rolling upgrade, a script commits without its message behind another script's own error.

1. The primary runs this release, and the gateway of another site runs 0.4.0.
2. A client of that site pipelines a script that returns "READONLY inventory is locked", and one
   that writes and publishes. The control's error is "LOCKED inventory is locked".
3. The second script must either be refused or deliver its message.
"""

import subprocess

from harness import encode_command
from harness.paths import RELEASED_KEELKV
from regression import scenario
from regression.scenario import IS_CONTROL, Connection, ErrorReply, run_main, wait_until
from regression.support.cluster_helpers import SmallCluster, get_site_address

PUBLISHING_SCRIPT = "redis.call('SET', KEYS[1], 1) redis.call('PUBLISH', 'events', 'won') return 1"


def main():
    tested_executable, scenario.EXECUTABLE = scenario.EXECUTABLE, str(RELEASED_KEELKV["0.4.0"])
    with SmallCluster(1) as cluster:
        cluster.run_local("kill", "data-a1")
        subprocess.run(
            [tested_executable, "local", "start", "--directory", cluster.directory, "data-a1"],
            check=True,
        )
        wait_until(lambda: len(cluster.get_shard().get("replicas", [])) == 2, 30, "two replicas")
        cluster.run_cluster("failover", "--shard", 0, "--to", "data-a1", check=False)
        wait_until(lambda: cluster.get_primary()["node"] == "data-a1", 30, "the upgraded primary")
        address = get_site_address("b")
        subscriber, client = Connection(address, 2), Connection(address)
        subscriber.call("SUBSCRIBE", "events")
        error = ("LOCKED" if IS_CONTROL else "READONLY") + " inventory is locked"
        client.socket.sendall(
            encode_command("EVAL", "return redis.error_reply(ARGV[1])", 1, "inventory", error)
            + encode_command("EVAL", PUBLISHING_SCRIPT, 1, "result")
        )
        _, reply = client.receive(), client.receive()
        message = subscriber.receive()
        return (
            isinstance(reply, ErrorReply) or isinstance(message, list),
            f"expected a refusal or a message, got {reply!r} and {message!r}",
        )


run_main(main)
