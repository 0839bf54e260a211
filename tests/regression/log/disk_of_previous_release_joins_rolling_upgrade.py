"""The first node of a rolling upgrade from 0.3.0 refuses the disk of an earlier cluster.

1. Run a cluster of release 0.3.0 through a few failovers. Take an image of log-a1's disk.
2. Wipe every node, create another cluster of 0.3.0 with the same file, and write 100 keys.
3. Restart log-a1 alone with this release, on the image (the trigger).
4. Expected: log-a1 exits, although no other node knows cluster IDs, and all keys read back.
"""

from pathlib import Path

from regression.log.previous_release import UpgradedCluster, create_second_cluster
from regression.scenario import IS_CONTROL, poll_until, run_main


def main():
    with UpgradedCluster() as cluster:
        image, keys = create_second_cluster(cluster, is_finalized=False)
        cluster.run_local("kill", "--reboot", "log-a1")
        if not IS_CONTROL:
            image.restore_disk()
        cluster.run_local("start", "log-a1", check=False)
        output_path = Path(cluster.directory) / "output" / "log-a1.log"
        if not poll_until(lambda: IS_CONTROL or "are unrelated" in output_path.read_text(), 30):
            return False, "expected log-a1 to refuse its directory"
        missing_count = cluster.count_missing_keys(keys)
        return missing_count == 0, f"expected 0 of 100 keys missing, got {missing_count!r}"


run_main(main)
