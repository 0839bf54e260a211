"""With `read_mode = "quorum"`, reads depend on no clock, so one stopped clock blocks no failover.

1. Each site is one machine. Stop the elapsed-time clock of a log node outside the primary's site
   (the trigger).
2. Pause the primary's site.
3. Expected: a write succeeds within 20 s.
"""

import ctypes
import mmap
import os
import re
import tempfile
import time
from pathlib import Path

from harness.paths import CLOCK_SHIM
from regression.scenario import IS_CONTROL, Cluster, run_main
from regression.support.outage_helpers import check_shard_serves, wait_for_write
from regression.support.queue_helpers import get_endpoint

KNOWN_ISSUE = "stopped log clock blocks quorum mode failover"
IS_SOAK = True


def stop_elapsed_clock(path):
    """The shim's second word is twice a clock's reading, plus 1 if the clock is stopped."""
    with path.open("r+b") as file:
        ctypes.c_int64.from_buffer(mmap.mmap(file.fileno(), 16), 8).value = (
            2 * time.clock_gettime_ns(time.CLOCK_BOOTTIME) + 1
        )


def main():
    with tempfile.TemporaryDirectory() as clock_directory:
        os.environ.update(
            LD_PRELOAD=str(CLOCK_SHIM),
            KEELKV_CLOCK_DIRECTORY=clock_directory,
        )
        with Cluster(1, "--workers", 1, "--set", "log.read_mode=quorum") as cluster:
            cluster.run_local("kill", "a", "b", "c")
            path = Path(cluster.directory, "keelkv.toml")
            path.write_text(
                re.sub(r'machine = "\w+-(\w)1"', r'machine = "host-\1"', path.read_text())
            )
            cluster.run_local("start", "a", "b", "c")
            cluster.wait_until_healthy()
            primary_site = cluster.get_primary()["node"][5]
            faulty_site, healthy_site = [name for name in "abc" if name != primary_site]
            addresses = [get_endpoint(cluster, f"data-{healthy_site}1")]
            wait_for_write(addresses)
            if not IS_CONTROL:
                stop_elapsed_clock(Path(clock_directory, f"log-{faulty_site}1"))
            wait_for_write(addresses)
            cluster.run_local("pause", primary_site)
            return check_shard_serves(cluster, addresses)


run_main(main)
