"""Resident memory stays within 110% of max_memory.

1. A replica's node has a max_memory of 512 MiB, and holds a string of 190 MiB.
2. A client of its site address reads it in a block that also has connection commands,
   which the gateway executes itself. The control omits those.
3. The replies must be right and in order, and that node must not have passed its limit.
"""

from regression.support.cluster_helpers import SmallCluster, get_site
from regression.scenario import IS_CONTROL, Connection, Router, run_main, wait_until
from regression.store.store_helpers import call_checked, call_pipeline, read_peak_resident_bytes

MIB = 2**20
SETTINGS = ("data_nodes.max_memory=2GiB", "log.lease_duration=2s", "server.write_timeout=20s")


def main():
    value = "a" + "\0" * (190 * MIB - 1) + "z"
    exchanges = [
        (("CLIENT", "SETNAME", "reader"), "OK"),
        (("STRLEN", "key"), len(value)),
        (("PING",), "PONG"),
        (("GET", "key"), value),
        (("CLIENT", "GETNAME"), "reader"),
        (("GETRANGE", "key", -1, -1), "z"),
        (("CLIENT", "GETNAME"), "reader"),
    ]
    requests, expected_replies = zip(
        *(pair for pair in exchanges if not IS_CONTROL or pair[0][0] != "CLIENT")
    )
    with SmallCluster(1, *SETTINGS) as cluster:
        node_name = cluster.get_status()["shards"][0]["replicas"][0]["node"]
        cluster.replace_in_configuration("2GiB", "512MiB")
        cluster.restart_node(node_name)
        status = cluster.get_status()
        primary = Connection(status["shards"][0]["primary"]["address"], 60)
        call_checked(primary, "CONFIG", "SET", "script-timeout", 20_000)
        call_checked(primary, "SETRANGE", "key", len(value) - 1, "z")
        call_checked(primary, "SETRANGE", "key", 0, "a")
        site = get_site(node_name)
        (entry,) = (entry for entry in status["sites"] if entry["name"] == site)
        client = Router(entry["client_addresses"][:1], 60)
        call_checked(client, "STRLEN", "key")

        def try_execute_block():
            reply = call_pipeline(client.connection, [("MULTI",), *requests, ("EXEC",)])[-1]
            return isinstance(reply, list) and tuple(reply)

        is_right = wait_until(try_execute_block, 30, "the block's reply") == expected_replies
        peak_mib = read_peak_resident_bytes(cluster.get_pid(node_name)) // MIB
    return (
        is_right and peak_mib <= 1.1 * 512,
        f"expected at most 563 MiB; the peak is {peak_mib} MiB; the replies are right: {is_right}",
    )


run_main(main)
