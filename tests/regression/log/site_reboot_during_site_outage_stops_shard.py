"""A shard serves with two sites, although one of them has rebooted while the third was down.

1. Kill site c, and write a key.
2. Reboot all machines of site b (the trigger). The control only restarts their processes.
3. Expected: a write succeeds within 10 s.
"""

from regression.log.two_site_outage import check_shard_serves, reboot_second_site
from regression.scenario import run_main

KNOWN_ISSUE = "site reboot during site outage stops shard"


def main():
    return check_shard_serves(reboot_second_site)


run_main(main)
