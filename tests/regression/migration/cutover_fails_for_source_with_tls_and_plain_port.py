"""A cutover over TLS fails if the source's replica replicates over its plaintext port.

1. A standalone Valkey and its replica have `port` and `tls-port`, with the default
   `tls-replication no`. The control sets it to yes.
2. `import --follow` and `migration cutover` get the TLS ports of both servers in `--source`.
3. The cutover must succeed, because it can reach and pause both.
"""

import subprocess
import tempfile

from harness.peers import REFERENCE_SERVER
from regression.support.tls_files import create_tls_options
from regression.scenario import (
    EXECUTABLE,
    IS_CONTROL,
    Cluster,
    Connection,
    Router,
    run_keelkv,
    run_main,
    wait_until,
)


def start_server(directory, port, *options):
    arguments = [
        *(REFERENCE_SERVER, "--bind", "127.0.0.1", "--port", port, "--tls-port", port + 100),
        *("--tls-cert-file", "node.crt", "--tls-key-file", "node.key"),
        *("--tls-ca-cert-file", "ca.crt", "--tls-auth-clients", "no"),
        *("--tls-replication", "yes" if IS_CONTROL else "no"),
        *("--save", "", "--repl-diskless-sync-delay", 0, *options),
    ]
    subprocess.Popen(list(map(str, arguments)), cwd=directory, stdout=subprocess.DEVNULL)


def main():
    with tempfile.TemporaryDirectory() as directory, Cluster(1, "--workers", 1) as cluster:
        create_tls_options(directory)
        start_server(directory, 6000)
        start_server(directory, 6001, "--replicaof", "127.0.0.1", 6100 if IS_CONTROL else 6000)
        wait_until(lambda: Connection("127.0.0.1:6000").call("SET", "key", 1) == "OK", 20, "SET")
        wait_until(
            lambda: Connection("127.0.0.1:6001").call("GET", "key") == "1", 20, "the replica"
        )
        options = [
            *("--address", cluster.address, "--source", "127.0.0.1:6100,127.0.0.1:6101"),
            *("--source-tls-ca-file", f"{directory}/ca.crt"),
        ]
        subprocess.Popen(
            [EXECUTABLE, "import", *options, "--follow", "--spool-directory", directory],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        wait_until(lambda: Router([cluster.address]).call("GET", "key") == "1", 30, "the import")
        result = run_keelkv("migration", "cutover", *options, check=False)
        return (
            result.returncode == 0,
            f"expected exit status 0; got {result.returncode}: {result.stderr.strip()}",
        )


run_main(main)
