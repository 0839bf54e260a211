"""While a site is unreachable, a shard serves again after the restart of a hung log process.

1. Kill data-b1, so that log-b1 has no tie-breaker. Isolate site c.
2. Pause log-b1 for 3 s (the trigger), and then restart its process.
3. Expected: a write succeeds within 10 s.
"""

from regression.log.two_site_outage import check_shard_serves, restart_hung_member
from regression.scenario import run_main

KNOWN_ISSUE = "restart of hung member stops shard"


def main():
    return check_shard_serves(restart_hung_member)


run_main(main)
