"""A block with a token and an administrative command cannot be resent to a site address.

1. Send MULTI, IDEMPOTENT, INCR, CONFIG GET and EXEC to a direct address.
2. Resend it to a site address. The control resends it to the direct address.
3. The resend must get DUPLICATE and the first reply of INCR.
"""

from regression.clients.client_helpers import check_reply, get_site_address, send_pipeline
from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main

KNOWN_ISSUE = "only a direct client's token covers the administrative commands of its block"
SETTINGS = ["--set", "log.lease_duration=5s", "--set", "server.write_timeout=20s"]


def execute_block(address):
    client = Connection(address, 30)
    block = [("IDEMPOTENT", "key"), ("INCR", "key"), ("CONFIG", "GET", "maxmemory")]
    requests = [("MULTI",), *block, ("EXEC",)]
    send_pipeline(client, *requests)
    return [client.receive() for _ in requests][-1]


def main():
    with HealthyCluster(1, "--workers", 1, *SETTINGS) as cluster:
        address = cluster.get_primary()["address"]
        check_reply(execute_block(address)[:2], ["OK", 1])
        reply = execute_block(address if IS_CONTROL else get_site_address(cluster, "b"))
    return reply[:2] == ["DUPLICATE", 1], f"expected DUPLICATE and 1; got {reply}"


run_main(main)
