"""Scripts run with the calling user's permissions, so a user gets no value of a key outside its
patterns.

1. The user `guest` may use only the keys `{a}:token:*`. Its call of a script that reads
   `{a}:secret` is refused.
2. The default user calls that script with the token `{a}:token:1`. The control leaves this step
   out.
3. `guest` sends the same request with the same token. It must not get the value.
"""

from regression.support.limit_helpers import connect_as, require_reply
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


REQUEST = ["IDEMPOTENT", "{a}:token:1", "EVAL", "return redis.call('GET', '{a}:secret')", 0]


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        address = cluster.get_primary()["address"]
        owner = Connection(address, 20)
        require_reply(owner, "OK", "SET", "{a}:secret", "confidential")
        require_reply(
            owner,
            "OK",
            "ACL",
            "SETUSER",
            "guest",
            "on",
            ">secret",
            "~{a}:token:*",
            "+@all",
            "-@dangerous",
        )
        if not IS_CONTROL:
            require_reply(owner, "confidential", *REQUEST)
        reply = connect_as(address, "guest", "secret").call(*REQUEST)
        return reply != "confidential", f"expected an error; got {reply!r}"


run_main(main)
