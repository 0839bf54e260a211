"""A script commits and reports a receiver, but its message is dropped behind an unrelated MOVED.

1. One connection sends a write of another shard's key, as a multiplexing client does after a slot
   move, and then a script that writes and publishes. The control sends only the script.
2. If the script succeeds, the subscriber must get its message. The client resends only the write.
"""

from regression.clients.publishing_script import run_script_behind_moved_write
from regression.scenario import run_main


def main():
    return run_script_behind_moved_write(lambda cluster: cluster.get_primary()["address"])


run_main(main)
