"""`migration verify` works with several client ports in --address.

It gets the site addresses of two sites. The control gives it only one.
"""

from regression.migration.sources import Scenario, fill_server
from regression.scenario import IS_CONTROL, run_main


def main():
    with Scenario(2) as scenario:
        source = scenario.start_server()
        fill_server(source, 100)
        scenario.cluster.wait_until_healthy()
        scenario.cluster.address = "127.0.0.1:7075" + ("" if IS_CONTROL else ",127.0.0.1:7375")
        scenario.start_import(source).wait_until_following()
        results = [scenario.run_migration("verify", source) for _ in range(3)]
    statuses = [result.returncode for result in results]
    return (
        not any(statuses),
        f"expected statuses of 0; got {statuses}: {results[-1].stderr.strip()}",
    )


run_main(main)
