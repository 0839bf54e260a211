"""A user gets no value of a key outside its patterns, also from a token that release 0.3 stored.

1. On release 0.3, the default user calls a script that reads `{a}:secret`, with a token.
   The control uses the current release.
2. The cluster is restarted with the current release.
3. `guest`, who may use only `{a}:token:*`, sends the same request. It must not get the value.
"""

from harness.paths import RELEASED_KEELKV
from regression.support.limit_helpers import require_reply
from regression.scenario import EXECUTABLE, IS_CONTROL, Connection, Router, run_main, wait_until
from regression.topology.deployment import Deployment

KNOWN_ISSUE = "a token from before cluster version 3 does not name its user"

REQUEST = ["IDEMPOTENT", "{a}:token:1", "EVAL", "return redis.call('GET', '{a}:secret')", 0]


def main():
    executable = EXECUTABLE if IS_CONTROL else RELEASED_KEELKV["0.3.0"]
    with Deployment(1, executable=executable) as cluster:
        owner = Router(cluster.get_addresses(), 30)
        require_reply(owner, "OK", "SET", "{a}:secret", "confidential")
        require_reply(owner, "OK", *"ACL SETUSER guest on >secret ~{a}:token:* +@all".split())
        require_reply(owner, "confidential", *REQUEST)
        cluster.run_local("kill", *"abc")
        cluster.run_local("start", *"abc", executable=EXECUTABLE)
        cluster.wait_until_healthy()

        def resend_request():
            for address in cluster.get_addresses():
                connection = Connection(address, 30)
                if connection.call("AUTH", "guest", "secret") != "OK":
                    continue
                reply = connection.call(*REQUEST)
                if reply.startswith(("confidential", "ERR")):
                    return reply
            return None

        reply = wait_until(resend_request, 60, "the primary's reply")
        return reply != "confidential", f"expected an error; got {reply!r}"


run_main(main)
