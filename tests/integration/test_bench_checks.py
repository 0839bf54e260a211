"""`keelkv bench` accepts Valkey's answers, and reports data that was lost or changed."""

import pytest

from harness import Connection, PortRange, ValkeyCluster, run_bench, run_keelkv, wait_until
from harness.bench import BenchProcess
from harness.client_sites import make_bench_site_options
from harness.metrics import fetch_page, get_metrics_address, read_metrics

SMALL_RUN = {"players": 200, "requests": 20_000, "connections": 8, "pipeline": 4}


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with ValkeyCluster(tmp_path_factory.mktemp("valkey"), shard_count=2) as valkey:
        yield valkey


@pytest.mark.parametrize("workload", ["game", "players", "strings", "leaderboard"])
@pytest.mark.parametrize("rate", [0, 40_000])
def test_correct_server_passes(server, workload, rate):
    report = run_bench(server.addresses, workload=workload, rate=rate, **SMALL_RUN)
    (measurement,) = report["measurements"]
    assert measurement["read"]["count"] + measurement["write"]["count"] == SMALL_RUN["requests"]
    assert measurement["write"]["count"] > 0
    assert report["audit"]["read"]["count"] >= SMALL_RUN["players"]


@pytest.mark.parametrize(
    "seed, prefix", enumerate(["session:", "inventory:", "match:", "leaderboard:"])
)
def test_audit_reports_rolled_back_keys(server, tmp_path, seed, prefix):
    options = {**SMALL_RUN, "seed": seed, "state": tmp_path / "state"}
    run_bench(server.addresses, duration=0, **options)
    with Connection(server.address, decode=False) as connection:
        keys = connection.execute("KEYS", f"{prefix}{{???}}{seed:06x}*")
        old_values = {key: connection.execute("DUMP", key) for key in keys}
        run_bench(server.addresses, **options)
        for key, value in old_values.items():
            connection.execute("RESTORE", key, 0, value, "REPLACE")
    report = run_bench(server.addresses, check=False, duration=0, **options)
    assert not report["passed"]
    assert report["audit"]["wrong_answers"] > 0


@pytest.mark.parametrize("seed, records", enumerate(["json", "protobuf", "compressed"], 100))
def test_audit_reports_each_changed_key_of_a_player(server, tmp_path, seed, records):
    options = {"workload": "players", "records": records, "players": 16, "seed": seed}
    options |= {"state": tmp_path / "state", "slots": "0-0"}
    run_bench(server.addresses, duration=0, **options)
    with Connection(server.address, decode=False) as connection:
        keys = connection.execute("KEYS", f"*{seed:06x}00000000")
        old_values = {key: connection.execute("DUMP", key) for key in keys}
        run_bench(server.addresses, requests=5000, write_fraction=0.9, cold_fraction=1, **options)
        for key, value in old_values.items():
            connection.execute("RESTORE", key, 0, value, "REPLACE")
            connection.execute("RESTORE", key[:-1] + b"1", 0, value, "REPLACE")
    report = run_bench(server.addresses, check=False, duration=0, **options)
    # The first player's six written keys are old, and all eleven of the second are another's.
    assert report["audit"]["wrong_answers"] == 6 + 11


def test_measurement_reports_changed_value(server, tmp_path):
    options = {**SMALL_RUN, "seed": 0xABCDEF, "state": tmp_path / "state", "workload": "strings"}
    run_bench(server.addresses, duration=0, **options)
    with Connection(server.address) as connection:
        connection.execute("SETRANGE", connection.execute("KEYS", "*abcdef*")[0], 99, "!")
    report = run_bench(server.addresses, check=False, write_fraction=0, skew=0, **options)
    assert report["measurements"][0]["wrong_answers"] > 0


def test_load_rate_limits_the_load(server):
    report = run_bench(server.addresses, workload="strings", keys=500, load_rate=1000, duration=0)
    assert report["load"]["write"]["count"] == report["audit"]["read"]["count"] == 500
    assert report["load"]["seconds"] >= 0.45


def test_state_file_of_other_options_is_refused(server, tmp_path):
    options = {"seed": 77, "state": tmp_path / "state", "duration": 0}
    run_bench(server.addresses, players=100, **options)
    with pytest.raises(RuntimeError, match="these options need .*items=101"):
        run_bench(server.addresses, players=101, **options)


@pytest.mark.parametrize(
    "option, value",
    [("--skew", "1"), ("--rate", "nan"), ("--players", "0"), ("--workload", "chess")],
)
def test_invalid_option_is_named(server, option, value):
    result = run_keelkv("bench", "--address", server.address, option, value, check=False)
    assert result.returncode != 0
    assert option in result.stderr.splitlines()[0]


def test_unreachable_server_is_named():
    with PortRange() as ports:
        address = f"127.0.0.1:{ports.base_port}"
        result = run_keelkv("bench", "--address", address, check=False)
    assert result.returncode == 1
    assert address in result.stderr


def test_clients_in_another_site_are_delayed_and_isolated(start_cluster):
    cluster = start_cluster(site_delay_ms=5)
    client_site = cluster.get_site(cluster.get_shard()["replicas"][0]["node"])
    options = {
        **SMALL_RUN,
        "requests": 200,
        **make_bench_site_options(cluster, False, [client_site]),
    }
    (measurement,) = run_bench([cluster.address], **options)["measurements"]
    assert measurement["clean_read"]["p50_ms"] >= 10

    options["client_site"] = f"{client_site}={cluster.wait_for_primary()['address']}"
    cluster.isolate_site(client_site)
    with pytest.raises(RuntimeError, match="timed out"):
        run_bench([cluster.address], timeout=0.3, **options)


SLOW_LOAD = {"workload": "strings", "keys": 20, "threads": 1, "duration": 0}


def test_load_pipeline_limits_the_requests_in_flight(start_cluster):
    cluster = start_cluster(site_delay_ms=40)
    report = run_bench([cluster.address], load_pipeline=1, **SLOW_LOAD)
    assert report["load"]["write"]["count"] == report["audit"]["read"]["count"] == 20
    assert report["load"]["seconds"] >= 20 * 0.08


def test_late_replies_of_a_load_cause_one_slot_map_query_per_second(start_cluster):
    cluster = start_cluster(site_delay_ms=40)
    addresses = [
        get_metrics_address(cluster, node["name"])
        for node in cluster.get_status()["nodes"]
        if node["role"] == "data"
    ]

    def count_accepted_connections():
        return sum(
            read_metrics(address)["keelkv_connections_accepted_total"] for address in addresses
        )

    first_count = count_accepted_connections()
    # Each write takes a round trip of 80 ms, and counts as late after 50 ms.
    report = run_bench([cluster.address], load_rate=10, **SLOW_LOAD)
    seconds = report["load"]["seconds"] + report["audit"]["seconds"]
    assert count_accepted_connections() - first_count <= 20 + seconds


def test_limited_load_retries_a_block_that_gets_oom(start_cluster):
    cluster = start_cluster()
    address = get_metrics_address(cluster, cluster.wait_for_primary()["node"])
    options = {"workload": "players", "players": 16, "load_rate": 1000, "duration": 0}
    with cluster.connect_to_primary() as connection:
        connection.execute("CONFIG", "SET", "maxmemory", 1)
        wait_until(
            lambda: connection.execute_pipeline([("SET", "key", "value")]) != ["OK"],
            "writes get OOM",
        )
        with BenchProcess([cluster.address], **options) as bench:
            wait_until(
                lambda: 'keelkv_errors_total{code="EXECABORT"}' in fetch_page(address),
                "a block gets OOM",
            )
            connection.execute("CONFIG", "SET", "maxmemory", 0)
            report = bench.wait_for_report()
    assert report["load"]["write"]["count"] == report["audit"]["read"]["count"] == 16 * 11
