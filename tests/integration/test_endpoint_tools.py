"""The command-line tools accept the address of either endpoint."""

import json

import pytest

from harness import ENDPOINT_KINDS, backup, run_bench, run_keelkv
from harness.client_sites import make_bench_endpoint_options
from harness.metrics import get_metrics_address, read_metrics

KEYS = [f"key{index}" for index in range(50)]


@pytest.mark.parametrize("kind", ENDPOINT_KINDS)
def test_export_import_and_restore(start_cluster, tmp_path, kind):
    cluster = start_cluster(shard_count=3)
    address = cluster.get_endpoints(kind, "b")[0]
    status = json.loads(run_keelkv("cluster", "status", "--json", "--address", address).stdout)
    assert len(status["shards"]) == 3
    run_keelkv("cluster", "failover", "--shard", 0, "--address", address)
    with cluster.connect_to_endpoint(kind) as client:
        client.execute_pipeline([("SET", key, key) for key in KEYS])
        run_keelkv("export", "--address", address, tmp_path / "dump.rdb")
        archive = ["--archive", tmp_path / "archive"]
        backup.run_backup_once(cluster, archive)
        for arguments in (
            ("import", tmp_path / "dump.rdb"),
            ("restore", *archive),
        ):
            assert client.execute_pipeline([("DEL", key) for key in KEYS]) == [1] * len(KEYS)
            run_keelkv(*arguments, "--address", address)
            assert client.execute_pipeline([("GET", key) for key in KEYS]) == KEYS


@pytest.mark.parametrize("kind", ENDPOINT_KINDS)
def test_bench_uses_every_endpoint(shared_cluster, kind):
    def read_input_bytes():
        addresses = [get_metrics_address(shared_cluster, f"data-{site}1") for site in "abc"]
        return [read_metrics(item)["keelkv_endpoint_input_bytes_total"] for item in addresses]

    options = {"players": 50, "requests": 600, "warmup": 0, "threads": 1, "connections": 12}
    addresses = shared_cluster.get_endpoints(kind)
    for seed, site_options in enumerate([{}, make_bench_endpoint_options(shared_cluster, kind)]):
        initial_bytes = read_input_bytes()
        seed += 2 * ENDPOINT_KINDS.index(kind)
        report = run_bench(addresses, seed=seed, scatter_slots=True, **options, **site_options)
        assert report["measurements"][0]["errors"] == 0
        assert all(new > old + 5000 for new, old in zip(read_input_bytes(), initial_bytes))
