"""A block with a token and a connection command can be resent to any address of its shard.

1. Send MULTI, IDEMPOTENT, INCR, CLIENT SETNAME, INCR and EXEC to a direct or a site address.
2. Resend it on a new connection to each of both. The control resends to the same address.
3. The resend must get DUPLICATE with the first replies, and its connection must have the name.
"""

import itertools

from regression.clients.client_helpers import check_reply, get_site_address, send_pipeline
from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main


def execute_block(address, key):
    """Returns the reply of EXEC, and the connection's name after it."""
    client = Connection(address, 30)
    block = [("IDEMPOTENT", key), ("INCR", key), ("CLIENT", "SETNAME", "worker"), ("INCR", key)]
    requests = [("MULTI",), *block, ("EXEC",), ("CLIENT", "GETNAME")]
    send_pipeline(client, *requests)
    return [client.receive() for _ in requests][-2:]


def main():
    with HealthyCluster(1, "--workers", 1, "--set", "log.lease_duration=2s") as cluster:
        addresses = [cluster.get_primary()["address"], get_site_address(cluster, "b")]
        for key, (first_address, second_address) in enumerate(
            itertools.product(addresses, repeat=2)
        ):
            check_reply(execute_block(first_address, key), [["OK", 1, "OK", 2], "worker"])
            replies = execute_block(first_address if IS_CONTROL else second_address, key)
            if replies != [["DUPLICATE", 1, "OK", 2], "worker"]:
                return False, f"the resend from {first_address} to {second_address} got {replies}"
    return True, "each resend got the first replies"


run_main(main)
