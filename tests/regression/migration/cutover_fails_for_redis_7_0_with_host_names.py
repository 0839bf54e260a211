"""A cutover from Redis 7.0 over TLS fails if the certificates have only host names.

1. A Redis 7.0 and its replica have a certificate for `localhost`. In the control it also has the IP
   address.
2. `import --follow` and `migration cutover` get both by name in `--source`.
3. The cutover must succeed, because it can reach and pause both.
"""

from harness.paths import REPOSITORY_ROOT
from regression.support.tls_files import create_tls_options
from regression.migration.sources import TLS_SETTINGS, Scenario
from regression.scenario import IS_CONTROL, run_main

REDIS_7_0 = REPOSITORY_ROOT / "tests/harness/debian-redis-server"


def main():
    with Scenario() as scenario:
        names = "DNS:localhost,IP:127.0.0.1" if IS_CONTROL else "DNS:localhost"
        create_tls_options(scenario.directory, subject_name=names)
        settings = [*TLS_SETTINGS, "tls-replication yes"]
        scenario.start_server(*settings, "tls-port 6500", executable=REDIS_7_0)
        scenario.start_server(
            *settings, "tls-port 6501", "replicaof localhost 6500", executable=REDIS_7_0
        ).wait_until_replicating()
        options = [
            *("--source", "localhost:6500,localhost:6501"),
            *("--source-tls-ca-file", scenario.directory / "ca.crt"),
        ]
        scenario.get_arguments = lambda: ["--address", scenario.cluster.address, *options]
        scenario.start_import().wait_until_following()
        result = scenario.run_migration("cutover", options=options)
        return result.returncode == 0, f"expected exit status 0; got {result.returncode}"


run_main(main)
