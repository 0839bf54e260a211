"""An XREAD with `$` that a gateway resends must skip no entry without an error.

See unreported_xread.py for the steps.
"""

from regression.clients.unreported_xread import read_during_failover
from regression.scenario import run_main


def main():
    first_ids = read_during_failover()
    return (
        first_ids in (["1-1", "1-1"], ["1-1", "CLUSTERDOWN"]),
        f"expected the entry 1-1, and that or CLUSTERDOWN; the readers got {first_ids}",
    )


run_main(main)
