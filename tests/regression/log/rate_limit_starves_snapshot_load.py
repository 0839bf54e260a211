"""A low `max_rebuild_size_per_second` slows the loading of a snapshot, but does not fail it.

1. With a limit of 1 MiB/s (the trigger), take a snapshot of 8 MB.
2. Wipe log-b1, so that several nodes read from one member, and restart all nodes.
3. Expected: the keys read back, and no data node has logged a failed load.
"""

from pathlib import Path

from regression.log.log_faults import prefer_memory_file_system
from regression.log.slow_refill import SlowRefillCluster
from regression.scenario import IS_CONTROL, run_main


def main():
    prefer_memory_file_system()
    with SlowRefillCluster() as cluster:
        keys = cluster.write_snapshot()
        cluster.run_local("kill", "a", "b", "c")
        if IS_CONTROL:
            cluster.remove_rate_limit()
        cluster.run_local("wipe", "log-b1")
        cluster.run_local("start", "a", "b", "c")
        missing_count = cluster.count_missing_keys(keys, deadline_s=60)
        paths = Path(cluster.directory).glob("output/data-*.log")
        failure_count = sum(path.read_text().count("no response in") for path in paths)
        return (
            missing_count == 0 and failure_count == 0,
            f"expected 0 missing keys and failed loads, got {missing_count!r} and {failure_count}",
        )


run_main(main)
