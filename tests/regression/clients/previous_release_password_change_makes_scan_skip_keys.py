"""A SCAN returns every key, also if a node of 0.4.0 gets a new password first.

1. Upgrade the data nodes from 0.4.0 without finalizing. Store 4,000 keys with one hash tag.
2. Change `password_file` (not in the control), and roll data-b1 back to 0.4.0.
3. Read half of a SCAN while data-a1 is the primary, and the rest after a handover to data-b1.
"""

from harness.paths import RELEASED_KEELKV
from regression.clients.unfinalized_scan import check_scan_after_password_change
from regression.scenario import run_main


def main():
    return check_scan_after_password_change([("data-b1", RELEASED_KEELKV["0.4.0"])])


run_main(main)
