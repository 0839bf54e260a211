"""After a password change, a node that goes back to 0.3.0 has another hash seed than the others.

1. Upgrade the data nodes from 0.3.0 without finalizing. Store 4,000 keys with one hash tag.
2. Change `password_file` (not in the control), and restart every data node. All have the same file.
3. Roll data-b1 back to 0.3.0.
4. Read half of a SCAN on site c's address while data-a1 is the primary, and the rest after a
   handover to data-b1. It must return every key, or an error.
"""

from harness.paths import KEELKV, RELEASED_KEELKV
from regression.clients.unfinalized_scan import DATA_NODES, check_scan_after_password_change
from regression.scenario import run_main


def main():
    restarts = [(name, KEELKV) for name in DATA_NODES]
    return check_scan_after_password_change([*restarts, ("data-b1", RELEASED_KEELKV["0.3.0"])])


run_main(main)
