"""Prometheus evaluates deploy/prometheus/alerts.yml on the metrics of a real cluster."""

import json
import re
import subprocess

import pytest

from harness import REPOSITORY_ROOT, Connection, ReplyError, find_tool, wait_until
from harness.client_sites import find_gateway
from harness.metrics import fetch_page, list_metrics_addresses

RULES_PATH = REPOSITORY_ROOT / "deploy" / "prometheus" / "alerts.yml"
# Each series has its first value for this long, and then its second.
CHANGE_MINUTE = 20
SITE_COUNT = 3
ERROR_COUNTERS = "keelkv_errors_total|keelkv_router_failed_requests_total"


def scrape_series(addresses):
    """Returns the value of each series of each process, with the labels that a scrape adds."""
    series = {"keelkv_backup_lag_seconds": "1"}
    for instance, address in addresses.items():
        try:
            text = fetch_page(address) + "up 1\n"
        except OSError:
            text = "up 0\n"
        for name, labels, value in re.findall(r"(?m)^(\w+)(?:\{(.*)\})? (\S+)$", text):
            series[f'{name}{{job="keelkv",instance="{instance}",{labels}}}'] = value
    return series


def select_values(series, pattern):
    return [float(value) for name, value in series.items() if re.search(pattern, name)]


def wait_for_series(addresses, condition, description):
    def scrape_if_satisfied():
        series = scrape_series(addresses)
        return series if condition(series) else None

    return wait_until(scrape_if_satisfied, description, interval_s=0.1)


def wait_for_healthy_series(addresses):
    def is_healthy(series):
        problem_counts = select_values(series, "^keelkv_cluster_problems")
        return (
            len(problem_counts) >= 2 * SITE_COUNT
            and not any(problem_counts)
            and all(select_values(series, "^up|^keelkv_router_has_endpoint"))
        )

    return wait_for_series(addresses, is_healthy, "every site reports no problem")


@pytest.fixture(scope="module")
def healthy_series(routed_cluster):
    routed_cluster.wait_until_healthy()
    return wait_for_healthy_series(list_metrics_addresses(routed_cluster))


def run_rule_test(directory, values_by_series, checks):
    inputs = [{"series": name, "values": values} for name, values in values_by_series.items()]
    test = {"interval": "1m", "input_series": inputs, "promql_expr_test": checks}
    path = directory / "test.json"
    path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [test]}))
    subprocess.run([find_tool("promtool"), "test", "rules", path], check=True)


def assert_alerts_fire_and_clear(directory, phases, expected_labels, alert_pattern):
    """Replays three `phases` of series for 20 minutes each: before, during and after a fault.

    An error counter that has grown during the fault grows in each minute of that phase.
    """

    def format_values(name):
        values = [series.get(name) for series in phases]
        if re.match(ERROR_COUNTERS, name) and None not in values[:2]:
            step = float(values[1]) - float(values[0])
            return f"0x19 0+{step}x19 {19 * step}x19"
        return " ".join("stale _x19" if value is None else f"{value}x19" for value in values)

    selector = f'ALERTS{{alertstate="firing",alertname=~"{alert_pattern}"}}'
    checks = [
        {
            "expr": f"group by (alertname, site) ({selector})",
            "eval_time": f"{minute}m",
            "exp_samples": [{"labels": f"{{{labels}}}", "value": 1} for labels in samples],
        }
        for minute, samples in [(19, []), (39, expected_labels), (45, [])]
    ]
    names = {name for series in phases for name in series if "_bucket{" not in name}
    run_rule_test(directory, {name: format_values(name) for name in names}, checks)


def assert_alerts_fire(directory, series, changes, minutes_after_change, expected_alerts):
    """`changes` maps a pattern of series to their second value, or to None if they vanish."""

    def format_values(name, value):
        if name.startswith("keelkv_worker_idle_seconds_total"):
            return "0+60x40"
        second = next((new for pattern, new in changes.items() if re.search(pattern, name)), value)
        return f"{value}x{CHANGE_MINUTE - 1} " + ("stale" if second is None else f"{second}x20")

    check = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": f"{CHANGE_MINUTE + minutes_after_change}m",
        "exp_samples": [
            {"labels": f'{{alertname="{name}"}}', "value": 1} for name in expected_alerts
        ],
    }
    run_rule_test(directory, {item[0]: format_values(*item) for item in series.items()}, [check])


@pytest.mark.parametrize(
    "changes, minutes_after_change, expected_alerts",
    [
        ({}, 10, []),
        ({'code="UNCERTAIN"': 50}, 2, ["KeelKVUncertainWrites"]),
        ({"^up": 0, "instance=": None}, 2, ["KeelKVNodeDown", "KeelKVShardsMissing"]),
        ({'^keelkv_shard.*shard="1"': None}, 2, ["KeelKVShardsMissing"]),
        ({"^keelkv_shard_primary": 0}, 2, ["KeelKVShardHasNoPrimary"]),
        ({"^keelkv_backup": None}, 7, ["KeelKVBackupAbsent"]),
        ({"^keelkv_clock_offset": -2}, 2, ["KeelKVClockOff"]),
    ],
    ids=["healthy", "uncertain", "outage", "shard-down", "no-primary", "no-backup", "clock"],
)
def test_alerts_fire(healthy_series, tmp_path, changes, minutes_after_change, expected_alerts):
    assert_alerts_fire(tmp_path, healthy_series, changes, minutes_after_change, expected_alerts)


def test_new_cluster_has_every_series_that_an_alert_needs(healthy_series):
    used_names = set(re.findall(r"keelkv_(?!backup_|certificate_)\w+", RULES_PATH.read_text()))
    assert used_names - {name.partition("{")[0] for name in healthy_series} == set()


def test_each_alert_links_to_its_runbook():
    rules = re.findall(
        r'(?s)- alert: (\w+).*?runbook_url: "\S+/alerts.md#(\w+)"', RULES_PATH.read_text()
    )
    page = (REPOSITORY_ROOT / "docs" / "operators" / "alerts.md").read_text()
    assert len(rules) == RULES_PATH.read_text().count("- alert:")
    assert [(name, name.lower()) for name in re.findall(r"(?m)^### (\w+)$", page)] == rules


def test_errors_of_one_failover_fire_no_alert(healthy_series, tmp_path):
    changes = {'code="(OOM|CLUSTERDOWN|UNAVAILABLE)"|^keelkv_router_failed': 5000}
    for minutes_after_change in (1, 3):
        assert_alerts_fire(tmp_path, healthy_series, changes, minutes_after_change, [])


@pytest.mark.parametrize(
    "pattern, value, alert_name",
    [
        ("^keelkv_router_has_endpoint", 0, "KeelKVRouterHasNoEndpoint"),
        ("^keelkv_router_failed_requests_total", 1000, "KeelKVRouterFailsRequests"),
    ],
)
def test_router_alerts_fire_and_clear(healthy_series, tmp_path, pattern, value, alert_name):
    faulty = {
        name: value if re.match(pattern, name) else old for name, old in healthy_series.items()
    }
    phases = [healthy_series, faulty, healthy_series]
    assert_alerts_fire_and_clear(tmp_path, phases, [f'alertname="{alert_name}"'], "KeelKVRouter.*")


@pytest.mark.parametrize("fault", ["kill", "isolate"])
def test_only_the_unreachable_site_is_reported_as_down(cluster, tmp_path, fault):
    addresses = list_metrics_addresses(cluster)
    before = wait_for_healthy_series(addresses)
    cluster.kill_nodes("c") if fault == "kill" else cluster.isolate_site("c")

    def is_site_unreachable(series):
        def list_counts(sites, reporting_sites):
            labels = f',site="[{sites}]".*reporting_site="[{reporting_sites}]"'
            return select_values(series, f"^keelkv_cluster_reachable_nodes.*{labels}")

        return (
            all(set(list_counts("c", site)) == {0} for site in "ab")
            and set(list_counts("ab", "ab")) == {1}
            and set(list_counts("ab", "c")) == (set() if fault == "kill" else {0})
            and set(select_values(series, "^keelkv_cluster_shards_without_spare_log")) == {1}
        )

    during = wait_for_series(addresses, is_site_unreachable, "site c is unreachable")
    cluster.start_nodes("c") if fault == "kill" else cluster.heal_network()
    assert_alerts_fire_and_clear(
        tmp_path,
        [before, during, wait_for_healthy_series(addresses)],
        ['alertname="KeelKVSiteDown",site="c"', 'alertname="KeelKVPersistentProblem"'],
        "KeelKV(SiteDown|PersistentProblem)",
    )


def wait_for_write_refusal(address, error_code):
    def is_refused():
        with Connection(address) as connection:
            (reply,) = connection.execute_pipeline([("SET", "key", "value")])
        return isinstance(reply, ReplyError) and reply.code == error_code

    wait_until(is_refused, f"{address} refuses a write with {error_code}")


def test_writes_at_the_memory_limit_fire_an_alert(cluster, tmp_path):
    addresses = list_metrics_addresses(cluster)
    before = during = wait_for_healthy_series(addresses)
    with cluster.connect_to_endpoint() as connection:
        connection.execute("SET", "large", "x" * 100_000)
        connection.execute("CONFIG", "SET", "maxmemory", 1)
    primary = cluster.wait_for_primary()["address"]
    for address in (primary, find_gateway(cluster, "b"), cluster.get_endpoints()[2]):
        error_count = sum(select_values(during, 'code="OOM"'))
        wait_for_write_refusal(address, "OOM")
        during = scrape_series(addresses)
        assert sum(select_values(during, 'code="OOM"')) > error_count, address
    alert_name = "KeelKVWritesRefusedForSpace"
    assert_alerts_fire_and_clear(
        tmp_path, [before, during, during], [f'alertname="{alert_name}"'], alert_name
    )


def test_loss_of_the_quorum_fires_alerts(cluster, tmp_path):
    addresses = list_metrics_addresses(cluster)
    before = wait_for_healthy_series(addresses)
    endpoint = cluster.get_endpoints()[0]
    cluster.kill_nodes("log-b1", "log-c1")
    wait_for_write_refusal(endpoint, "UNAVAILABLE")
    during = wait_for_series(
        addresses,
        lambda series: set(select_values(series, "^keelkv_cluster_shards_without_primary")) == {1},
        "every site reports a shard without a primary",
    )
    cluster.start_nodes("log-b1", "log-c1")
    assert_alerts_fire_and_clear(
        tmp_path,
        [before, during, wait_for_healthy_series(addresses)],
        ['alertname="KeelKVRequestsRefused"', 'alertname="KeelKVCriticalProblem"'],
        "KeelKV(RequestsRefused|CriticalProblem|SiteDown)",
    )
