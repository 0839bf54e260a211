"""On a direct address, a replayed token block answers OK to AUTH, but keeps the previous user.

1. A connection sends MULTI, IDEMPOTENT, INCR, AUTH limited, EXEC.
2. A second connection resends the block. The control uses a new token instead.
3. After the OK of its AUTH, that connection must have the user "limited".
"""

from regression.clients.client_helpers import check_reply, get_site_address, send_pipeline
from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main


def run_block(address, token):
    connection = Connection(address)
    commands = [["MULTI"], ["IDEMPOTENT", token], ["INCR", "key"], ["AUTH", "limited", "secret"]]
    send_pipeline(connection, *commands, ["EXEC"], ["ACL", "WHOAMI"])
    return [connection.receive() for _ in range(6)][-2:]


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        address = cluster.get_primary()["address"]
        rules = ["on", ">secret", "~*", "+incr", "+acl|whoami"]
        check_reply(Connection(address).call("ACL", "SETUSER", "limited", *rules), "OK")
        run_block(address, "{key}:1")
        direct = run_block(address, "{key}:2" if IS_CONTROL else "{key}:1")
        site = run_block(get_site_address(cluster, "b"), "{key}:1")
        return (
            direct[1] == "limited",
            f"expected the user 'limited'; got {direct} on the direct address, {site} on a site's",
        )


run_main(main)
