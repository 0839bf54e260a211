"""A write that waits for a pause or another client's script is dropped when its client gives up.

1. Writes are paused, or a script holds the shard.
2. A client of each kind of address sends INCR, and ends its input 0.5 s later.
3. The server must close each connection without a reply. The wait then ends.
4. No counter may exist. In the control the clients stay, and each counter must be 1.
"""

import select
import socket
import time

from regression.clients.client_helpers import get_site_address, hand_over_shard
from regression.scenario import (
    IS_CONTROL,
    NO_REPLY,
    Cluster,
    Connection,
    poll_until,
    run_main,
    wait_until,
)
from regression.support.router_helpers import RouterProcess, call_checked, get_endpoint

OPTIONS = ("--set", "server.script_timeout=120s", "--set", "server.write_timeout=60s")
CLIENT_TIMEOUT_S = 0.5


def has_input(connection):
    """Returns whether a reply or the end of the stream has arrived."""
    return bool(select.select([connection.socket], [], [], 0)[0])


def run_round(addresses, prefix, begin_wait, end_wait):
    """Returns the counter of each kind of address."""
    clients = {name: Connection(address, 30) for name, address in addresses.items()}
    for client in clients.values():
        call_checked(client, "INCR", "earlier")
    begin_wait()
    for name, client in clients.items():
        client.send("INCR", prefix + name)
    time.sleep(CLIENT_TIMEOUT_S)
    if not IS_CONTROL:
        for client in clients.values():
            client.socket.shutdown(socket.SHUT_WR)
        poll_until(lambda: all(map(has_input, clients.values())), 10)
    end_wait()
    wait_until(lambda: all(map(has_input, clients.values())), 30, "each reply or close")
    reader = Connection(addresses["direct"], 30)
    call_checked(reader, "INCR", "later")
    return {prefix + name: call_checked(reader, "GET", prefix + name) for name in addresses}


def main():
    with Cluster(1, "--workers", 1, *OPTIONS) as cluster:
        hand_over_shard(cluster, "data-a1")
        endpoint = get_endpoint(cluster, "data-b1")
        with RouterProcess([endpoint], "--silence-timeout", "30s") as router:
            addresses = {
                "direct": cluster.get_primary()["address"],
                "local site": get_site_address(cluster, "a"),
                "remote site": get_site_address(cluster, "b"),
                "cluster": endpoint,
                "standalone": get_endpoint(cluster, "data-a1", "standalone"),
                "router": router.address,
            }
            admin, script_client = Connection(endpoint, 30), Connection(addresses["direct"], 30)
            killer = Connection(addresses["direct"], 30)
            script_id = call_checked(script_client, "CLIENT", "ID")

            def start_script():
                script_client.send("EVAL_RO", "while true do end", 1, "key")
                wait_until(
                    lambda: Connection(addresses["direct"], 0.5).call("GET", "key") is NO_REPLY,
                    30,
                    "the script's start",
                )

            counters = run_round(
                addresses,
                "pause, ",
                lambda: call_checked(admin, "CLIENT", "PAUSE", 120_000, "WRITE"),
                lambda: call_checked(admin, "CLIENT", "UNPAUSE"),
            ) | run_round(
                addresses,
                "script, ",
                start_script,
                lambda: call_checked(killer, "CLIENT", "KILL", "ID", script_id),
            )
    expected = "1" if IS_CONTROL else None
    wrong_counters = {name: value for name, value in counters.items() if value != expected}
    return not wrong_counters, f"expected each counter to be {expected}; got {wrong_counters}"


run_main(main)
