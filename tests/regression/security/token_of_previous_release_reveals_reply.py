"""A user gets no value of a key outside its patterns, also from a token that release 0.3 stored.

1. The cluster has the token of a script that has read `{a}:secret`, as release 0.3.0 stored it.
   In the control, this release stores it.
2. `guest`, who may use only `{a}:token:*`, sends the same request. It must not get the value.
3. The default user, who may use all keys, must get the stored reply.
"""

import time

from regression.scenario import IS_CONTROL, Cluster, Connection, run_main
from regression.support.limit_helpers import require_reply

REQUEST = ["IDEMPOTENT", "{a}:token:1", "EVAL", "return redis.call('GET', '{a}:secret')", 0]
TOKEN_NAME = bytes.fromhex("4da207a4aeb8d70e81f23b150e4dc591")
TOKEN_VALUE = (
    bytes.fromhex("03 02 4f9dca6bb236d204 08 1f4e961e8c936dcd") + b"$12\r\nconfidential\r\n"
)


def main():
    with Cluster(1) as cluster:
        owner = Connection(cluster.address, 30)
        require_reply(owner, "OK", "SET", "{a}:secret", "confidential")
        require_reply(owner, "OK", *"ACL SETUSER guest on >secret ~{a}:token:* +@all".split())
        if IS_CONTROL:
            require_reply(owner, "confidential", *REQUEST)
        else:
            owner.call("TOKENSET", "{a}", TOKEN_NAME, TOKEN_VALUE, int(time.time() + 600) * 1000)
        require_reply(owner, "OK", "SET", "{a}:secret", "changed")
        guest = Connection(cluster.address, 30)
        require_reply(guest, "OK", "AUTH", "guest", "secret")
        replies = [guest.call(*REQUEST), owner.call(*REQUEST)]
        return (
            replies[0].startswith("ERR") and replies[1] == "confidential",
            f"expected an error for the guest and the stored reply for the owner; got {replies}",
        )


run_main(main)
