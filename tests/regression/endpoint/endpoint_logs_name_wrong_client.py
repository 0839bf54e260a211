"""For a client of an endpoint, SLOWLOG and ACL LOG show the endpoint's address as that of the
client.

1. A named client of a cluster endpoint runs a script that reads a forbidden key. The slow log
   records all commands. In the control it is a client of the primary's direct address.
2. As on Valkey, the entries of SLOWLOG and ACL LOG must have the client's address, and the former
   also its name.
"""

from regression.support.guard_helpers import call_checked, connect_as_user, get_endpoint
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main

KNOWN_ISSUE = "endpoint logs name wrong client"
IS_SOAK = True


def main():
    with Cluster(1) as cluster:
        address = cluster.get_primary()["address"] if IS_CONTROL else get_endpoint(cluster, "a")
        operator = Connection(address, 30)
        call_checked(operator, "ACL", "SETUSER", "game", "on", ">password", "~game:*", "+@all")
        call_checked(operator, "CONFIG", "SET", "slowlog-log-slower-than", 0)
        client = connect_as_user(address, "game", "password")
        call_checked(client, "CLIENT", "SETNAME", "worker")
        client.call("EVAL", "return redis.call('GET', 'other')", 1, "game:key")
        client_address = "%s:%d" % client.socket.getsockname()
        slow_entry = next(
            entry for entry in call_checked(operator, "SLOWLOG", "GET", -1) if entry[3][0] == "EVAL"
        )
        denial = call_checked(operator, "ACL", "LOG")[0]
        denied_client = denial[denial.index("client-info") + 1]
    return (
        slow_entry[4:6] == [client_address, "worker"] and client_address in denied_client,
        (
            f"expected {client_address} and 'worker'; SLOWLOG has {slow_entry[4:6]}, and ACL LOG"
            f" has {denied_client!r}"
        ),
    )


run_main(main)
