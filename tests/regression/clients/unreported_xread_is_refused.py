"""The failure of another site must cause no error for an XREAD with `$` on a site address.

See unreported_xread.py for the steps.
"""

from regression.clients.unreported_xread import read_during_failover
from regression.scenario import run_main

KNOWN_ISSUE = "unreported XREAD is refused"
IS_RACE_DEPENDENT = True  # The primary can report the IDs before its pause takes effect.


def main():
    first_ids = read_during_failover()
    return (
        first_ids == ["1-1", "1-1"],
        f"expected the entry 1-1 twice; the readers got {first_ids}",
    )


run_main(main)
