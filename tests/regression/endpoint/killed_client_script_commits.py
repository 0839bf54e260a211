"""CLIENT KILL neither stops nor undoes the script of an endpoint's client.

1. `script_timeout` is 60 s. A client of an endpoint runs a script that writes a key, and then
   computes for seconds.
2. Once the script delays another client's read, CLIENT KILL closes its connection and returns 1.
3. The key must not exist afterwards.
The control uses the primary's direct address.
"""

from regression.support.endpoint_helpers import CLUSTER_OPTIONS, call_checked, get_endpoint
from regression.scenario import (
    IS_CONTROL,
    NO_REPLY,
    Cluster,
    Connection,
    SetupError,
    run_main,
    wait_until,
)

SCRIPT = "redis.call('SET', KEYS[1], 'written') for index = 1, 2e9 do end return 1"


def is_shard_busy(address):
    return Connection(address, 0.3).call("EXISTS", "result") is NO_REPLY


def read_after_commit(address):
    """Returns [value], or None while the shard refuses requests. The INCR makes the GET see every
    earlier write.
    """
    connection = Connection(address, 60)
    return (
        [connection.call("GET", "result")]
        if isinstance(connection.call("INCR", "barrier"), int)
        else None
    )


def main():
    with Cluster(1, *CLUSTER_OPTIONS, "--set", "server.script_timeout=60s") as cluster:
        direct_address = cluster.get_primary()["address"]
        address = direct_address if IS_CONTROL else get_endpoint(cluster, "a")
        client, operator = Connection(address, 60), Connection(address, 60)
        client_id = call_checked(client, "CLIENT", "ID")
        client.send("EVAL", SCRIPT, 1, "result")
        wait_until(lambda: is_shard_busy(direct_address), 20, "the start of the script")
        killed_count = call_checked(operator, "CLIENT", "KILL", "ID", client_id)
        if killed_count != 1 or client.receive() is not NO_REPLY:
            raise SetupError(
                f"CLIENT KILL returned {killed_count}, or the script had already ended"
            )
        [value] = wait_until(lambda: read_after_commit(direct_address), 90, "the end of the script")
    return (
        value is None,
        f"expected no key after CLIENT KILL of the script's client; GET returned {value!r}",
    )


run_main(main)
