"""`keelkv_backup_lag_seconds` is the age of the latest restorable time.

1. A continuous backup runs with `--metrics-address`.
2. A whole restore of the cluster is killed during its load, so no later time is restorable.
3. Once `backup status` prints a latest time that is 10 s old, the metric must be at least 5 s.
Control: the restore ends, and both ages stay below that.
"""

import re
import time
import urllib.request
from datetime import datetime

from regression.scenario import (
    EXECUTABLE,
    IS_CONTROL,
    Cluster,
    poll_until,
    run_keelkv,
    run_main,
    wait_until,
)
from regression.support.operator_helpers import (
    CLUSTER_ENDPOINT,
    HoldingProxy,
    call_checked,
    get_archive_options,
    get_backup_arguments,
    start_process,
)

KNOWN_ISSUE = "backup lag metric ignores load"
IS_SOAK = True
METRICS_ADDRESS = "127.0.0.1:6100"


def get_latest_time(cluster):
    output = run_keelkv("backup", "status", *get_archive_options(cluster), check=False).stdout
    match = re.search(r"^latest +(\S+)Z$", output, re.MULTILINE)
    return datetime.fromisoformat(f"{match[1]}+00:00").timestamp() if match else 0


def get_lag_metric():
    with urllib.request.urlopen(f"http://{METRICS_ADDRESS}/metrics", timeout=30) as response:
        return float(
            re.search(r"^keelkv_backup_lag_seconds (\S+)$", response.read().decode(), re.MULTILINE)[
                1
            ]
        )


def main():
    with Cluster(1, "--workers", 1) as cluster, start_process(
        EXECUTABLE,
        *get_backup_arguments(cluster),
        "--interval",
        "200ms",
        "--metrics-address",
        METRICS_ADDRESS,
    ):
        call_checked(CLUSTER_ENDPOINT, "SET", "inventory", "sword")
        write_time = time.time()
        wait_until(lambda: get_latest_time(cluster) > write_time, 30, "the backup")
        proxy = HoldingProxy("REPLACE", () if IS_CONTROL else (1,))
        with start_process(
            EXECUTABLE,
            "restore",
            *get_archive_options(cluster),
            "--replace",
            "--address",
            proxy.address,
        ) as restore:
            wait_until(lambda: proxy.is_holding or restore.poll() is not None, 60, "the load")
        poll_until(lambda: time.time() - get_latest_time(cluster) > 10, 15)
        age_s, lag_s = time.time() - get_latest_time(cluster), get_lag_metric()
    return (
        age_s < 10 or lag_s >= 5,
        f"expected a lag of about {age_s:.1f} s; the metric is {lag_s:.1f} s",
    )


run_main(main)
