"""Players who fit only when compressed survive each change of the access pattern."""

import ctypes
import os
import random
import re
import time
from contextlib import suppress

import pytest

from harness import SITES, Connection, backup, run_bench, run_keelkv, wait_until
from harness.info import read_info
from harness.limits import MIB, check_peak_memory, record_write_failures
from harness.thresholds import make_threshold_options

pytestmark = pytest.mark.prefers_memory

PLAYER_BYTES = 50_000
KEYS_PER_PLAYER = 11
DATA_NODES = ["data-a1", "data-b1", "data-c1"]


def read_memory_field(cluster, name):
    with cluster.connect_to_primary() as connection:
        return int(read_info(connection, "memory")[name])


@pytest.mark.parametrize(
    "max_memory_mib, player_count",
    [(192, 5000), pytest.param(1024, 64_000, marks=pytest.mark.soak)],
)
def test_more_players_than_memory(start_cluster, tmp_path, max_memory_mib, player_count):
    assert player_count * PLAYER_BYTES > max_memory_mib * MIB
    cluster = start_cluster(settings={"data_nodes.max_memory": f"{max_memory_mib}MiB"})
    players = {
        "workload": "players",
        "players": player_count,
        "seed": 1,
        "state": tmp_path / "state",
    }

    def run_players(**options):
        report = run_bench(cluster.seed_addresses, connections=16, timeout=30, **players, **options)
        assert [phase["errors"] for phase in report["measurements"]] in ([], [0])
        check_peak_memory(cluster, max_memory_mib * MIB)

    # Each run's audit is a scan of every key.
    run_players(
        requests=player_count * KEYS_PER_PLAYER,
        requests_per_login=22,
        cold_fraction=1,
        write_fraction=1,
    )
    cluster.run_cluster("snapshot")
    cluster.kill_nodes("data-a1")
    cluster.start_nodes("data-a1")
    cluster.wait_until_replicated()
    cluster.run_cluster("reshard", "--shards", 2)
    run_players(duration=0)


@pytest.mark.soak
def test_promotion_rebuild_and_slot_move_on_nearly_full_nodes(start_cluster, tmp_path):
    """Incompressible values leave room to expand only a part of the players."""
    max_memory_bytes, player_count = 256 * MIB, 2000
    cluster = start_cluster(settings={"data_nodes.max_memory": "256MiB"})
    players = {
        "workload": "players",
        "players": player_count,
        "seed": 1,
        "state": tmp_path / "state",
    }
    storm = {"requests": 6 * player_count, "requests_per_login": 22, "cold_fraction": 1}

    def run_storm_and_scan():
        report = run_bench(cluster.seed_addresses, connections=32, timeout=30, **players, **storm)
        assert [phase["errors"] for phase in report["measurements"]] == [0]
        check_peak_memory(cluster, max_memory_bytes)

    with cluster.connect_to_primary() as client:
        for first in range(0, 13_000, 500):
            batch = [("SET", index, os.urandom(8000)) for index in range(first, first + 500)]
            assert client.execute_pipeline(batch) == ["OK"] * len(batch)
    run_storm_and_scan()
    cluster.run_cluster("snapshot")
    primary = cluster.wait_for_primary()["node"]
    cluster.kill_nodes(primary)
    run_storm_and_scan()
    assert read_memory_field(cluster, "used_memory_rss") >= 0.7 * max_memory_bytes
    cluster.start_nodes(primary)
    cluster.wait_until_replicated()
    cluster.run_cluster("reshard", "--shards", 2)
    run_storm_and_scan()


def test_commands_that_are_allowed_at_the_limit_expand_a_bounded_size(start_cluster):
    """The hashes would take twice the limit without compression."""
    cluster = start_cluster(
        settings={"data_nodes.max_memory": "192MiB", "server.compress_after": "0s"}
    )
    client = cluster.connect_to_primary()
    keys = [f"{{tag}}{index}" for index in range(6000)]
    for first in range(0, len(keys), 20):
        document = os.urandom(3000).hex() + '{"item":"sword","level":1}' * 2200
        batch = [("HSET", key, "a", 1, "b", 1, "c", document) for key in keys[first : first + 20]]
        assert client.execute_pipeline(batch) == [3] * len(batch)
    wait_until(
        lambda: read_memory_field(cluster, "compressed_keys") == len(keys), "all are compressed"
    )

    def execute_for_all_keys(name, *arguments, expected):
        replies = client.execute_pipeline([(name, key, *arguments) for key in keys])
        assert replies == [expected] * len(keys)

    with record_write_failures(cluster.connect_to_primary(), "probe") as failures:
        assert client.execute("EXISTS", *keys) == len(keys)
        assert client.execute("WATCH", *keys) == "OK"
        execute_for_all_keys("EXPIRE", 10_000, expected=1)
        assert read_memory_field(cluster, "decompressions") == 0
        execute_for_all_keys("HDEL", "a", expected=1)
        execute_for_all_keys("HEXPIRE", 10_000, "FIELDS", 1, "b", expected=[1])
        assert client.execute("DEL", *keys[:500]) == 500
    cluster.wait_until_replicated()
    assert not failures
    check_peak_memory(cluster, 192 * MIB)


def test_checked_history_with_every_value_compressed(start_cluster, start_load):
    cluster = start_cluster(shard_count=2, **make_threshold_options(0, "store_compress_everything"))
    load = start_load(cluster)
    for name in DATA_NODES[:2]:
        cluster.run_cluster("snapshot")
        cluster.kill_nodes(name)
        load.wait_for_progress()
        cluster.start_nodes(name)
    cluster.run_cluster("reshard", "--shards", 3)
    load.wait_for_progress()
    load.finish()
    assert read_memory_field(cluster, "compressed_keys") > 0


def test_backup_of_compressed_players_restores(start_cluster, tmp_path):
    cluster = start_cluster(settings={"server.compress_after": "0s"})
    players = {"workload": "players", "players": 200, "seed": 1, "state": tmp_path / "state"}
    run_bench(cluster.seed_addresses, duration=0, **players)
    wait_until(
        lambda: read_memory_field(cluster, "used_memory") < 200 * PLAYER_BYTES / 2,
        "the players are compressed",
    )
    cluster.run_cluster("snapshot")
    archive = ["--archive", tmp_path / "archive"]
    backup.run_backup_once(cluster, archive)
    restored = start_cluster()
    backup.restore_archive(archive, restored)
    run_bench(restored.seed_addresses, duration=0, **players)


def test_estimate_and_patterns_agree_with_the_memory_of_a_cluster(start_cluster, tmp_path):
    player_count = 1000
    cluster = start_cluster(settings={"server.compress_after": "0s"})
    run_bench(cluster.seed_addresses, workload="players", players=player_count, duration=0)
    wait_until(
        lambda: read_memory_field(cluster, "compressed_logical_bytes")
        > 0.97 * player_count * PLAYER_BYTES,
        "the players are compressed",
    )

    def read_settled_memory_bytes():
        earlier_bytes = read_memory_field(cluster, "used_memory")
        time.sleep(1)
        return earlier_bytes if read_memory_field(cluster, "used_memory") == earlier_bytes else None

    memory_bytes = wait_until(read_settled_memory_bytes, "the compression has finished")
    with cluster.connect_to_primary() as connection:
        reply = connection.execute("MEMORY", "PATTERNS")
    patterns = {name: dict(zip(row[::2], row[1::2])) for name, row in zip(reply[::2], reply[1::2])}
    assert len(patterns) == KEYS_PER_PLAYER
    inventories = patterns["inventory:{*}*"]
    assert inventories["logical-bytes"] / inventories["keys"] == pytest.approx(12_000, rel=0.1)
    total_bytes = sum(row["memory-bytes"] for row in patterns.values())
    assert 0.75 < total_bytes / memory_bytes < 1.07

    run_keelkv("export", "--address", cluster.address, tmp_path / "dump.rdb")
    table = run_keelkv("import", "--estimate", tmp_path / "dump.rdb").stdout
    key_count, logical_mb, active_mb, idle_mb = map(float, table.splitlines()[-1].split()[1:])
    assert key_count == player_count * KEYS_PER_PLAYER
    assert logical_mb * 1e6 == pytest.approx(player_count * PLAYER_BYTES, rel=0.05)
    assert active_mb > logical_mb
    assert idle_mb * 1e6 == pytest.approx(memory_bytes, rel=0.25)


def read_snapshot_sections(cluster):
    """Returns the decompressed sections of all snapshots on one log node."""
    zstd = ctypes.CDLL("libzstd.so.1")
    zstd.ZSTD_findFrameCompressedSize.restype = zstd.ZSTD_decompress.restype = ctypes.c_ssize_t
    buffer, sections = ctypes.create_string_buffer(1 << 23), []
    for path in cluster.directory.rglob("*"):
        if not path.is_file() or "log-a1" not in str(path) or "snap" not in path.name:
            continue
        with suppress(FileNotFoundError):
            contents = path.read_bytes()
            for match in re.finditer(rb"\x28\xb5\x2f\xfd", contents):
                frame = contents[match.start() :]
                frame_size = zstd.ZSTD_findFrameCompressedSize(frame, ctypes.c_size_t(len(frame)))
                if frame_size > 0:
                    size = zstd.ZSTD_decompress(
                        buffer, ctypes.c_size_t(len(buffer)), frame, ctypes.c_size_t(frame_size)
                    )
                    sections.append(buffer[: max(size, 0)])
    return b"".join(sections)


@pytest.mark.parametrize("is_compression_disabled", [False, True])
def test_deleted_value_leaves_the_dictionaries(start_cluster, is_compression_disabled):
    settings = {"server.compress_after": "0s", "server.compression": "true"}
    cluster = start_cluster(settings=settings, has_clock_shim=True)
    generator = random.Random(0)
    secret, schema = generator.randbytes(100), generator.randbytes(600)
    key_count = 3000

    def execute_for_keys(call_arguments, step):
        with cluster.create_client() as client:
            script = f"for i = 1, {key_count}, {step} do redis.call({call_arguments}) end"
            client.execute("EVAL", script, 1, "{t}", schema, secret, key="{t}")

    def has_secret_in_snapshot():
        with cluster.create_client() as client:
            client.execute("SET", "counter", time.time())
        cluster.run_cluster("snapshot")
        sections = read_snapshot_sections(cluster)
        # An empty result means that a newer snapshot has replaced the file.
        return not sections or any(secret[i : i + 16] in sections for i in range(84))

    execute_for_keys(
        "'SET', '{t}:' .. i, ARGV[1] .. (' '):rep(1000) .. (i % 2 == 1 and ARGV[2] or '') .. i",
        1,
    )
    cluster.wait_until_replicated()
    for copy in (cluster.wait_for_primary(), *cluster.get_shard()["replicas"]):
        with Connection(copy["address"]) as connection:
            wait_until(
                lambda: f"compressed_keys:{key_count}" in connection.execute("INFO", "memory"),
                "the keys are compressed",
            )
    execute_for_keys("'DEL', '{t}:' .. i", 2)
    assert has_secret_in_snapshot() and read_snapshot_sections(cluster)

    # The age of a dictionary survives a restart.
    cluster.stop_cluster()
    if is_compression_disabled:
        path = cluster.directory / "keelkv.toml"
        path.write_text(path.read_text().replace("compression = true", "compression = false"))
    for site in SITES:
        for role in ("data", "log"):
            cluster.get_clocks(f"{role}-{site}1").wall.shift_by(8 * 86_400)
    cluster.start_cluster()
    wait_until(lambda: not has_secret_in_snapshot(), "the dictionary is replaced")
    with cluster.connect_to_primary() as connection:
        assert connection.execute("STRLEN", "{t}:2") == 1601
