"""If two sites cannot elect a primary, `status` names the cause and a step that loses nothing.

1. Kill site c, and write a key. Reboot all machines of site b (the trigger).
2. Run `force-recover` once `status` names log-b1, and says that it loses nothing.
3. Expected: the shard takes writes, and the key reads back.
"""

from regression.log.two_site_outage import check_advised_recovery, reboot_second_site
from regression.scenario import run_main


def main():
    return check_advised_recovery(reboot_second_site)


run_main(main)
