"""A hold leaves no gap across restarts and replaced disks, while a member has the entries.

1. A continuous backup is stopped. Clients write 100 keys by the time T. A resharding then removes a
   shard.
2. The disk of log-a1 is replaced, and log-b1 reboots. The cluster is healthy before each of these
   steps.
3. The backup starts again, with all nodes up. log-b1 and log-c1 have the whole log, so T must
   become restorable.
Control: there is no resharding.
"""

import time
from datetime import datetime, timezone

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
    get_archive_options,
    get_backup_arguments,
    start_process,
    write_keys,
)

KNOWN_ISSUE = "removed shard loses hold after disk and reboot"
IS_SOAK = True
KEY_COUNT = 100


def format_present_time():
    return datetime.now(timezone.utc).isoformat(timespec="milliseconds")


def check_archive(cluster, time_text):
    return run_keelkv(
        "restore", *get_archive_options(cluster), "--check", "--time", time_text, check=False
    )


def wait_until_archived(cluster):
    time_text = format_present_time()
    wait_until(
        lambda: check_archive(cluster, time_text).returncode == 0,
        30,
        "the first round of the backup",
    )


def restart_log_node(cluster, name, *fault):
    cluster.run_local(*fault, name)
    cluster.run_local("start", name)

    def is_voting():
        status = cluster.get_status()
        return all(
            member["health"] == "voting"
            for shard in status["shards"]
            for member in shard["log_members"]
        )

    time.sleep(2)  # The status of the former process is then outdated.
    wait_until(is_voting, 60, f"{name} to vote")


def main():
    with Cluster(2, "--workers", 1) as cluster:
        backup_command = [EXECUTABLE, *get_backup_arguments(cluster), "--interval", "200ms"]
        with start_process(*backup_command) as backup:
            wait_until_archived(cluster)
            backup.terminate()
            backup.wait(60)
        write_keys(CLUSTER_ENDPOINT, [f"key:{index}" for index in range(KEY_COUNT)])
        time.sleep(1.5)
        time_text = format_present_time()
        if not IS_CONTROL:
            run_keelkv("cluster", "reshard", "--shards", 1, "--address", cluster.address)
        restart_log_node(cluster, "log-a1", "wipe")
        restart_log_node(cluster, "log-b1", "kill", "--reboot")
        with start_process(*backup_command):
            poll_until(lambda: check_archive(cluster, time_text).returncode == 0, 70)
        result = check_archive(cluster, time_text)
    output = (result.stdout or result.stderr).strip()
    return (
        f"has {KEY_COUNT} keys" in output,
        f"expected {KEY_COUNT} keys at {time_text}; got: {output}",
    )


run_main(main)
