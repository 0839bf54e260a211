"""The import stops when a primary of a TLS cluster with host names gives its last slot away.

1. A Valkey cluster announces host names, and its certificate has only those. In the control it
   also has the IP address.
2. A primary moves its only slot to an empty primary, as when a machine is replaced.
3. The import must load that slot from its new owner.
"""

from regression.support.tls_files import create_tls_options
from regression.migration.sources import TLS_SETTINGS, Scenario, get_key_slot, join_nodes
from regression.scenario import IS_CONTROL, poll_until, run_main, wait_until


def main():
    with Scenario() as scenario:
        names = "DNS:localhost,IP:127.0.0.1" if IS_CONTROL else "DNS:localhost"
        create_tls_options(scenario.directory, subject_name=names)
        nodes = first, former_owner, owner = [
            scenario.start_cluster_node(
                *TLS_SETTINGS,
                f"tls-port {6500 + index}",
                "cluster-announce-hostname localhost",
                "cluster-preferred-endpoint-type hostname",
            )
            for index in range(3)
        ]
        slot = get_key_slot("key")
        for index, node in enumerate(nodes):
            node.call("CLUSTER", "SET-CONFIG-EPOCH", index + 1)
        first.call("CLUSTER", "ADDSLOTSRANGE", 0, slot - 1, slot + 1, 16383)
        former_owner.call("CLUSTER", "ADDSLOTS", slot)
        join_nodes(nodes)
        wait_until(
            lambda: all("cluster_state:ok" in node.call("CLUSTER", "INFO") for node in nodes),
            30,
            "the source cluster",
        )
        scenario.get_arguments = lambda: [
            *("--address", scenario.cluster.address, "--source", "localhost:6500"),
            *("--source-tls-ca-file", scenario.directory / "ca.crt"),
        ]
        live_import = scenario.start_import()
        live_import.wait_until_following()

        owner_id = owner.call("CLUSTER", "MYID")
        owner.call("CLUSTER", "SETSLOT", slot, "IMPORTING", former_owner.call("CLUSTER", "MYID"))
        former_owner.call("CLUSTER", "SETSLOT", slot, "MIGRATING", owner_id)
        for node in reversed(nodes):
            node.call("CLUSTER", "SETSLOT", slot, "NODE", owner_id)
        owner.call("SET", "key", 1)

        def has_key():
            return scenario.target.call("GET", "key", deadline_s=1) == "1"

        has_ended = poll_until(lambda: has_key() or not live_import.is_running(), 60)
        return (
            bool(has_ended) and live_import.is_running(),
            f"expected the new owner's write; got: {live_import.get_last_event()}",
        )


run_main(main)
