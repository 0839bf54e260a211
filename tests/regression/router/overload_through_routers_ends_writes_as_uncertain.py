"""More requests than the workers can take are refused unexecuted, also through routers.

1. Start a cluster with one worker on each data node and its logs in memory, and six routers with
   default settings.
2. Keep 384 connections x 4,096 requests in flight through the routers, without any fault, for up to
   four rounds of 15 s.
3. No write may end as UNCERTAIN.
The control sends the same load straight to the cluster endpoints.
"""
import collections
import contextlib
import json
import subprocess
import tempfile

from regression.scenario import (
    EXECUTABLE,
    IS_CONTROL,
    Cluster,
    Connection,
    SetupError,
    run_keelkv,
    run_main,
    wait_until,
)

KNOWN_ISSUE = "overload through routers ends writes as uncertain"
IS_RACE_DEPENDENT = True
IS_SOAK = True
ROUTER_COUNT = 6
FIRST_ROUTER_PORT = 9000
MAX_ROUND_COUNT = 4


def apply_overload(addresses):
    result = run_keelkv(
        "bench",
        "--json",
        "--quiet",
        "--no-retry",
        "--no-audit",
        "--scatter-slots",
        "--players",
        2000,
        "--threads",
        1,
        "--connections",
        384,
        "--pipeline",
        4096,
        "--warmup",
        0,
        "--duration",
        15,
        "--timeout",
        60,
        "--address",
        *addresses,
        check=False,
    )
    measurements = json.loads(result.stdout or "{}").get("measurements")
    if not measurements:
        raise SetupError(f"the generator's initial load failed: {result.stderr[-300:]}")
    return measurements[0]


def main():
    with (
        Cluster(
            6,
            "--workers",
            1,
            "--set",
            "log.journal_size=32MiB",
            "--set",
            "log.tail_cache_size=32MiB",
        ) as cluster,
        tempfile.TemporaryFile("a+") as router_log,
        contextlib.ExitStack() as cleanup,
    ):
        cluster.wait_until_healthy()
        endpoints = [
            address
            for site in cluster.get_status()["sites"]
            for address in site["cluster_endpoints"]
        ]
        router_addresses = [
            f"127.0.0.1:{FIRST_ROUTER_PORT + index}" for index in range(ROUTER_COUNT)
        ]
        for index, address in enumerate(router_addresses):
            first = index % len(endpoints)
            router = subprocess.Popen(
                [
                    EXECUTABLE,
                    "router",
                    "--listen",
                    address,
                    "--address",
                    ",".join(endpoints[first:] + endpoints[:first]),
                ],
                stderr=router_log,
            )
            cleanup.callback(router.wait)
            cleanup.callback(router.kill)
            wait_until(
                lambda: Connection(address).call("SET", "ready", 1) == "OK",
                30,
                f"the router at {address}",
            )
        counts = collections.Counter()
        while counts["rounds"] < MAX_ROUND_COUNT and not counts["UNCERTAIN"]:
            run = apply_overload(endpoints if IS_CONTROL else router_addresses)
            counts.update(
                run["errors_by_cause"],
                rounds=1,
                writes=run["write"]["count"],
                wrong_answers=run["wrong_answers"],
            )
        router_log.seek(0)
        change_count = router_log.read().count("using endpoint") - ROUTER_COUNT
        return (
            counts["UNCERTAIN"] == 0 and counts["wrong_answers"] == 0,
            (
                f"expected no UNCERTAIN write without a fault; got {counts['UNCERTAIN']} in"
                f" {counts['rounds']} rounds, with {counts['writes']} acknowledged writes,"
                f" {counts['UNAVAILABLE']} refusals, {counts['wrong_answers']} wrong answers and"
                f" {change_count} changes of endpoint"
            ),
        )


run_main(main)
