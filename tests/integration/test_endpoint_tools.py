"""The command-line tools accept the address of either endpoint, or of a router to it."""

import json
from contextlib import ExitStack

import pytest

from harness import ENDPOINT_KINDS, backup, run_bench, run_keelkv
from harness.client_sites import make_bench_endpoint_options
from harness.metrics import get_metrics_address, read_metrics
from harness.router import RouterProcess

KEYS = [f"key{index}" for index in range(50)]


@pytest.mark.parametrize("uses_router", [False, True], ids=["endpoint", "router"])
@pytest.mark.parametrize("kind", ENDPOINT_KINDS)
def test_export_import_and_restore(start_cluster, tmp_path, kind, uses_router):
    cluster = start_cluster(shard_count=3, up_arguments=["--routers", kind] if uses_router else [])
    address = cluster.get_entry_addresses("router" if uses_router else kind)[1]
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


@pytest.fixture
def start_lone_router(start_cluster, tmp_path):
    """Returns a function that starts a router and returns its address. No direct address of its
    cluster is reachable, because the nodes announce a client_host on which they do not listen.
    """
    cluster = start_cluster(shard_count=3, settings={"data_nodes.client_host": '"127.0.0.2"'})
    with ExitStack() as cleanup:

        def start_router(kind):
            endpoint = cluster.get_endpoints(kind)[0].replace("127.0.0.2", "127.0.0.1")
            address = cluster.get_router("a")["address"]
            options = ("--silence-timeout", "1h")
            router = RouterProcess(tmp_path / "router.log", [endpoint], address, *options)
            cleanup.enter_context(router).wait_for_endpoint()
            return address

        yield start_router


@pytest.mark.parametrize("kind", ENDPOINT_KINDS)
def test_bench_needs_only_the_routers_address(start_lone_router, kind):
    address = start_lone_router(kind)
    options = {"players": 50, "requests": 600, "warmup": 0, "threads": 1, "timeout": 30}
    assert run_bench([address], **options)["measurements"][0]["errors"] == 0


def test_bench_accepts_addresses_with_commas(cluster):
    options = {"players": 50, "requests": 600, "warmup": 0, "threads": 1, "timeout": 30}
    addresses = ",".join(cluster.get_endpoints())
    assert run_bench([addresses], **options)["measurements"][0]["errors"] == 0


@pytest.mark.soak
def test_export_explains_an_unreachable_direct_address(start_lone_router, tmp_path):
    """The tool first retries for 60 s."""
    address = start_lone_router("cluster")
    result = run_keelkv("export", "--address", address, tmp_path / "dump.rdb", check=False)
    assert result.returncode != 0
    assert "127.0.0.2:" in result.stderr
    assert "direct address, which must be reachable even if --address is an" in result.stderr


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


SETTLEMENT_RUN = {"workload": "settlement", "players": 200, "members": 1000, "timeout": 30}


@pytest.mark.parametrize("method", ["multi", "script"])
def test_bench_settles_and_trades(shared_cluster, method):
    options = {"settle_with": method, "requests": 600, "write_fraction": 0.5, "connections": 8}
    report = run_bench(shared_cluster.get_endpoints(), **SETTLEMENT_RUN, **options)
    (measurement,) = report["measurements"]
    assert measurement["errors_by_cause"] == {}
    assert measurement["write"]["count"] > 200
    assert report["audit"]["read"]["count"] == 2 * 20
    with shared_cluster.connect_to_endpoint() as client:
        assert client.execute("ZCARD", f"leaderboard:{report['seed']:06x}") == 1000


def test_bench_audit_reports_half_of_a_transaction(shared_cluster, tmp_path):
    addresses = shared_cluster.get_endpoints()
    options = {**SETTLEMENT_RUN, "seed": 1, "state": tmp_path / "state", "duration": 0}
    run_bench(addresses, **options)
    fields = ["gold", "item0003", "rating", "sales"]
    with shared_cluster.connect_to_endpoint() as client:
        for group, field in enumerate(fields):
            client.execute("HINCRBY", f"player:000001{10 * group:08x}", field, 1)
    report = run_bench(addresses, check=False, **options)
    assert report["audit"]["wrong_answers"] == 2 * len(fields)


def test_bench_refuses_settlements_on_a_direct_address(shared_cluster):
    with pytest.raises(RuntimeError, match="--workload settlement needs endpoints"):
        run_bench([shared_cluster.address], **SETTLEMENT_RUN)
