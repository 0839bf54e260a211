"""A cutover over TLS succeeds if `--source` and the certificates have only host names.

1. A standalone Valkey has a replica on its plaintext port, and another on its TLS port.
2. `import --follow` and `migration cutover` get the TLS ports of all three as localhost:PORT.
3. The cutover must succeed and stop all three, although the primary lists numeric addresses.
The control uses 127.0.0.1 in both places.
"""

from regression.support.tls_files import create_tls_options
from regression.migration.sources import TLS_SETTINGS, Import, Scenario
from regression.scenario import IS_CONTROL, run_keelkv, run_main

HOST, SUBJECT_NAME = ("127.0.0.1", "IP:127.0.0.1") if IS_CONTROL else ("localhost", "DNS:localhost")
TLS_PORTS = (6100, 6101, 6102)


def main():
    with Scenario() as scenario:
        create_tls_options(scenario.directory, subject_name=SUBJECT_NAME)
        servers = [scenario.start_server(f"tls-port {port}", *TLS_SETTINGS) for port in TLS_PORTS]
        primary, plaintext_replica, tls_replica = servers
        plaintext_replica.follow_primary(primary)
        tls_replica.call("CONFIG", "SET", "tls-replication", "yes")
        tls_replica.call("REPLICAOF", "127.0.0.1", TLS_PORTS[0])
        tls_replica.wait_until_replicating()
        options = [
            *("--address", scenario.cluster.address),
            *("--source", ",".join(f"{HOST}:{port}" for port in TLS_PORTS)),
            *("--source-tls-ca-file", scenario.directory / "ca.crt"),
        ]
        live_import = Import(scenario.directory, options)
        scenario.callback(live_import.kill_process)
        live_import.wait_until_following()
        result = run_keelkv("migration", "cutover", *options, "--timeout", 30, check=False)
        limits = [server.call("CONFIG", "GET", "min-replicas-to-write")[1] for server in servers]
        return (
            result.returncode == 0 and "0" not in limits,
            f"expected three stopped servers; got the limits {limits}: {result.stderr.strip()}",
        )


run_main(main)
