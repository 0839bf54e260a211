"""A cluster in which a forced recovery takes several seconds to refill an empty member."""

import re
from pathlib import Path

from regression.log.log_faults import LogCluster
from regression.scenario import wait_until

FIRST_FORCED_EPOCH = 1 << 47


class SlowRefillCluster(LogCluster):
    def __init__(self):
        super().__init__(1, "--set", "snapshots.max_rebuild_size_per_second=1MiB")

    def write_snapshot(self):
        """Returns 100 keys of a snapshot of 8 MB."""
        keys = self.write_keys("old", 100)
        self.write_large_values(range(160))
        self.run_cluster("snapshot")
        self.wait_until_replicated()
        return keys

    def remove_rate_limit(self):
        """This applies to the nodes that start later."""
        path = Path(self.directory) / "keelkv.toml"
        path.write_text(re.sub(r"max_rebuild_size_per_second.*", "", path.read_text()))

    def start_recovery(self):
        """Returns once the election of shard 0 has been forced, without waiting for the refill."""

        def is_started():
            self.run_cluster("force-recover", "--accept-data-loss", "--timeout", 1, check=False)
            return self.get_shard().get("epoch", 0) >= FIRST_FORCED_EPOCH

        wait_until(is_started, 60, "the forced election")
