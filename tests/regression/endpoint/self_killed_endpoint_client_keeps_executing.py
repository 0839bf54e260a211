"""On an endpoint, a client that CLIENT KILL has selected executes the rest of its pipeline if it is
the caller.

1. One pipeline has CLIENT KILL USER game SKIPME no, and then a SET. Its client is the user `game`.
   The control sends it to the primary's direct address.
2. As on Valkey, the connection must close after the reply of CLIENT KILL, and the SET must not
   apply.
"""

from regression.support.guard_helpers import call_checked, connect_as_user, get_endpoint
from regression.scenario import IS_CONTROL, Cluster, Connection, run_main


def main():
    with Cluster(1) as cluster:
        direct_address = cluster.get_primary()["address"]
        operator = Connection(direct_address, 30)
        call_checked(operator, "ACL", "SETUSER", "game", "on", ">password", "~*", "+@all")
        client = connect_as_user(
            direct_address if IS_CONTROL else get_endpoint(cluster, "a"), "game", "password"
        )
        client.socket.sendall(b"CLIENT KILL USER game SKIPME no\r\nSET key value\r\n")
        replies = [client.receive(), client.receive()]
        value = call_checked(operator, "GET", "key")
    return (
        value is None,
        (
            f"expected no write behind CLIENT KILL; the replies are {replies}, and the key has"
            f" {value!r}"
        ),
    )


run_main(main)
