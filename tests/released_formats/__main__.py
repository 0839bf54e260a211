"""Writes a cluster's directory and its backup archive, with build/keelkv, to RELEASE.tar.xz.

usage: PYTHONPATH=tests python3 -m released_formats RELEASE
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from harness import SITES, LocalCluster, run_keelkv
from released_formats import compressed_values, dataset, large_values, stored_outcomes, user_tokens

SETTINGS = {"log.journal_size": "4MiB", "server.compress_after": "0s"}
STORED_PATTERNS = [
    "archive",
    "cluster/data-*/witness-*",
    "cluster/keelkv.toml",
    "cluster/local.json",
    "cluster/log-*/journal",
    "cluster/log-*/manifest-*",
    "cluster/log-*/segment-*",
    "cluster/log-*/snapshot-*",
]


def write_cluster(directory: Path) -> None:
    with LocalCluster(
        directory / "cluster", settings=SETTINGS, fixed_base_port=dataset.BASE_PORT
    ) as cluster:
        dataset.write_code_and_user(cluster)
        dataset.write_stage(cluster, "snapshot")
        compressed_values.write_compressed_values(cluster)
        user_tokens.write_user_token(cluster)
        stored_outcomes.write_outcome(cluster, "snapshot")
        cluster.run_cluster("snapshot")
        cluster.run_cluster("reshard", "--shards", dataset.SHARD_COUNT)
        cluster.run_cluster("snapshot", "--shard", 1)
        dataset.write_stage(cluster, "segment")
        stored_outcomes.write_outcome(cluster, "segment")
        cluster.stop_cluster()
        cluster.start_cluster()
        dataset.write_stage(cluster, "journal")
        stored_outcomes.write_outcome(cluster, "journal")
        large_values.write_large_values(cluster)
        configuration = cluster.directory / "keelkv.toml"
        archive = directory / "archive"
        run_keelkv("backup", "run", "--once", "--config", configuration, "--archive", archive)
        cluster.reboot_nodes(*SITES)


def main() -> None:
    (release,) = sys.argv[1:]
    output_path = Path(__file__).with_name(f"{release}.tar.xz")
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        write_cluster(directory)
        with tarfile.open(output_path, "x:xz") as output:
            for pattern in STORED_PATTERNS:
                for path in sorted(directory.glob(pattern)):
                    output.add(path, path.relative_to(directory))
    print(f"wrote {output_path}")


main()
