"""A site that is reverted to an image of its stopped services loses no write, if a clock shows it.

1. Stop log-b1 and data-b1, and take an image of their disks and shared memory. Isolate site c.
2. Start site b, write 100 keys in sites a and b, and wait 10 s.
3. Kill site a. Revert site b (the trigger), whose elapsed-time clock continues from the image.
   End the isolation, and start site b.
4. Expected: no key reads as missing, and all read back once site a returns.

Each site is one machine. With --two-machines, site b has two that are reverted together.
"""

import re
import shutil
import sys
import time
from pathlib import Path

from harness.machine_image import find_shared_memory_path, restore_shared_memory
from regression.log.log_faults import LogCluster
from regression.scenario import IS_CONTROL, ErrorReply, run_main
from regression.support.cluster_helpers import Clocks

SITE_NODES = ("log-b1", "data-b1")


def assign_one_machine_per_site(cluster):
    cluster.run_local("kill", "a", "b", "c")
    path = Path(cluster.directory) / "keelkv.toml"
    path.write_text(re.sub(r'machine = "\w+-(\w)1"', r'machine = "host-\1"', path.read_text()))
    cluster.run_local("start", "a", "b", "c")
    cluster.wait_until_healthy()


def main():
    with Clocks() as clocks, LogCluster() as cluster:
        root = Path(cluster.directory)
        if "--two-machines" not in sys.argv:
            assign_one_machine_per_site(cluster)
        cluster.move_primary("data-a1")
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        time.sleep(2)
        paths = [find_shared_memory_path(cluster.get_node(name)["pid"]) for name in SITE_NODES]
        cluster.run_local("kill", "b")
        image_time = time.monotonic()
        memory_images = {path: path.read_bytes() for path in paths}
        directories = [root / name for name in SITE_NODES if (root / name).exists()]
        for directory in directories:
            shutil.copytree(directory, directory.with_suffix(".image"))
        cluster.run_local("isolate", "c")
        time.sleep(3)  # The connections to site c time out.
        cluster.run_local("start", "b")
        all_seeds, cluster.seeds = cluster.seeds, cluster.seeds[:2]
        keys = cluster.write_keys("new", 100)
        time.sleep(10)
        cluster.run_local("kill", "a", "b")
        if not IS_CONTROL:
            for directory in directories:
                shutil.rmtree(directory)
                shutil.copytree(directory.with_suffix(".image"), directory)
            for path, content in memory_images.items():
                restore_shared_memory(path, content)
            image_age_s = time.monotonic() - image_time
            for name in SITE_NODES:
                clocks.get_clocks(name).elapsed.shift_by(-image_age_s)
            print(f"the elapsed-time clock of site b is {image_age_s:.1f} s behind")
        cluster.run_local("heal")
        cluster.run_local("start", "b")
        cluster.seeds = all_seeds
        missing_count = cluster.count_missing_keys(keys, deadline_s=15)
        has_waited = isinstance(missing_count, ErrorReply)
        if has_waited:
            print(cluster.get_problems())
            cluster.run_local("start", "a")
            missing_count = cluster.count_missing_keys(keys)
        return missing_count == 0, (
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r};"
            f" waited for site a: {has_waited}"
        )


run_main(main)
