"""A SCAN returns every key or an error, also across a password change before finalization.

1. Upgrade the data nodes from 0.3.0 without finalizing. Store 4,000 keys with one hash tag.
2. Change `password_file` (not in the control), and begin a rolling restart with data-b1.
3. Read half of a SCAN while data-a1 is the primary, and the rest after a handover to data-b1.
"""

from harness.paths import KEELKV
from regression.clients.unfinalized_scan import check_scan_after_password_change
from regression.scenario import run_main


def main():
    return check_scan_after_password_change([("data-b1", KEELKV)])


run_main(main)
