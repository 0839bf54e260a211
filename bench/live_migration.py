"""Measures a live migration of the game's data from a Valkey cluster, and prints JSON.

    PYTHONPATH=tests python3 bench/live_migration.py

The load rate counts snapshot bytes, from the start of the import until it has loaded all shards.
The cutover then runs under the game's writes.
"""

import argparse
import json
import re
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from harness import BenchProcess, Connection, LocalCluster, ValkeyCluster, run_bench
from harness.migration import Migration

# It writes keys with a lifetime of 45 s, whose slots the server owns.
EXPIRING_KEYS_SCRIPT = """
for index = 1, ARGV[1] do redis.pcall('SET', 'expiring:' .. index, index, 'EX', 45) end
"""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--players", type=int, default=500_000)
    parser.add_argument("--source-shards", type=int, default=3)
    parser.add_argument("--shards", type=int, default=12)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--write-rate", type=int, default=100_000)
    parser.add_argument("--expiring-keys", type=int, default=1_000_000)
    return parser.parse_args()


def measure_load(migration: Migration, source_shard_count: int) -> dict[str, float]:
    start_time = time.monotonic()
    migration.wait_for_output(rf"(?s)(loaded \d+ bytes.*){{{source_shard_count}}}")
    duration_s = time.monotonic() - start_time
    size_mb = sum(map(int, re.findall(r"loaded (\d+) bytes", migration.read_log()))) / 1e6
    return {"snapshot_mb": size_mb, "load_s": duration_s, "load_mb_per_s": size_mb / duration_s}


def measure_pause_ms(migration: Migration, *options: str) -> float:
    return float(re.findall(r"(\d+) ms", migration.run_command("cutover", *options).stdout)[0])


def main() -> None:
    arguments = parse_arguments()
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        source = cleanup.enter_context(ValkeyCluster(directory / "valkey", arguments.source_shards))
        game: dict[str, Any] = {
            "players": arguments.players,
            "seed": 1,
            "state": directory / "state",
        }
        run_bench(source.addresses, duration=0, **game)
        target = cleanup.enter_context(
            LocalCluster(directory / "keelkv", arguments.shards, arguments.workers)
        )
        migration = Migration(directory / "migration", target, source.addresses)
        cleanup.callback(migration.process.kill)
        report = measure_load(migration, arguments.source_shards)
        print(migration.read_log(), file=sys.stderr)

        for address in source.addresses:
            with Connection(address) as connection:
                connection.execute("EVAL", EXPIRING_KEYS_SCRIPT, 0, arguments.expiring_keys)
        load: dict[str, Any] = {
            "rate": arguments.write_rate,
            "write_fraction": 1,
            "warmup": 3,
            "duration": 600,
        }
        cleanup.enter_context(BenchProcess(source.addresses, **game, **load)).wait_until_measuring()
        report["estimated_pause_ms"] = measure_pause_ms(migration, "--dry-run")
        report["pause_ms"] = measure_pause_ms(migration)
    print(json.dumps({name: round(value, 1) for name, value in report.items()}))


if __name__ == "__main__":
    main()
