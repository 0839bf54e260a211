"""A former primary returns an overwritten value to a script without declared keys, although no
READONLY was sent.

1. The primary data-a1 acknowledges SET gold 100.
2. Site a is isolated, and another node becomes the primary and acknowledges SET gold 0.
3. A client whose topology still names data-a1 opens a new connection to it, and sends
   EVAL "return redis.call('GET', ARGV[1])" 0 gold. The control declares the key.
4. It must get 0 or an error, as from a Valkey replica.
"""

import time

from regression.clients.client_helpers import check_reply, hand_over_shard
from regression.scenario import IS_CONTROL, Cluster, Connection, ErrorReply, Router, run_main


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        former_address, *replica_addresses = cluster.get_addresses()
        check_reply(Connection(former_address).call("SET", "gold", 100), "OK")
        time.sleep(0.3)
        cluster.run_local("isolate", "a")
        time.sleep(2)
        check_reply(Router(replica_addresses).call("SET", "gold", 0), "OK")
        arguments = [1, "gold"] if IS_CONTROL else [0]
        replies = [
            Connection(former_address).call(
                name, "return redis.call('GET', ARGV[1])", *arguments, "gold"
            )
            for name in ("EVAL", "EVAL_RO")
        ]
        cluster.run_local("heal")
        return all(isinstance(reply, ErrorReply) or reply == "0" for reply in replies), (
            f"expected 0 or an error from EVAL and EVAL_RO; got {replies}"
        )


run_main(main)
