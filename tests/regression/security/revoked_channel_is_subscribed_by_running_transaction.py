"""Once the removal of a channel is acknowledged, the user gets no message of that channel.

1. The user `app` may use the channel `secret`. It sends MULTI, a script of 600 ms, SUBSCRIBE secret
   and EXEC.
2. While the script runs, ACL SETUSER app resetchannels is acknowledged. The control sends it after
   EXEC's reply.
3. Three seconds later, another client publishes to `secret`. The user must not receive the message.
"""

import time

from regression.support.limit_helpers import connect_as, make_busy_script, require_reply
from regression.scenario import IS_CONTROL, NO_REPLY, Cluster, Connection, run_main


def main():
    with Cluster(1) as cluster:
        cluster.wait_until_healthy()
        primary_address, replica_address, _ = cluster.get_addresses()
        operator = Connection(replica_address, 20)
        require_reply(
            operator,
            "OK",
            "ACL",
            "SETUSER",
            "app",
            "on",
            ">secret",
            "~*",
            "&secret",
            "+@all",
            "-@dangerous",
        )
        client = connect_as(primary_address, "app", "secret", timeout_s=2)
        require_reply(client, "OK", "MULTI")
        require_reply(client, "QUEUED", "EVAL", make_busy_script(600), 0)
        require_reply(client, "QUEUED", "SUBSCRIBE", "secret")
        client.send("EXEC")
        time.sleep(1.5 if IS_CONTROL else 0.1)
        require_reply(operator, "OK", "ACL", "SETUSER", "app", "resetchannels")
        client.receive()
        time.sleep(3)
        operator.call("PUBLISH", "secret", "published after the revocation")
        message = client.receive()
        return message is NO_REPLY, f"expected no message 3 s after the revocation; got {message!r}"


run_main(main)
