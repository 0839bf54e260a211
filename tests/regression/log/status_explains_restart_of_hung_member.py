"""If two sites cannot elect a primary, `status` names the cause and a step that loses nothing.

1. Isolate site c, and write a key. Pause log-b1 for 3 s (the trigger), and restart it.
2. Run `force-recover` once `status` names log-b1, and says that it loses nothing.
3. Expected: the shard takes writes, and the key reads back.
"""

from regression.log.two_site_outage import check_advised_recovery, restart_hung_member
from regression.scenario import run_main


def main():
    return check_advised_recovery(restart_hung_member)


run_main(main)
