"""The hold of an archive survives restarts and moves of the log members while its backup is down.

1. A backup runs and is killed. In the control, it keeps running.
2. All log nodes restart, which ends the hold of the process. A client writes 30 keys, and the shard
   takes a snapshot. The status and the metrics must show the hold without its backup.
3. The logs move to new nodes. The last member with the unarchived entries must wait.
4. The backup starts again. The time after the 30 keys must be restorable, and the move must end.
5. The backup stops. After `backup retire`, the log must be trimmed.
"""

import contextlib

from regression.backup.backup_helpers import Archive, format_time, mark_time, write_numbered_keys
from regression.scenario import IS_CONTROL, poll_until, run_keelkv, run_main, wait_until
from regression.topology.deployment import Deployment


def take_snapshot_without_backup(cluster):
    """Returns a description of what is wrong, if anything is."""
    output = cluster.run_command("snapshot")[1]
    holds = cluster.get_cluster_status().get("archive_holds")
    if "backup retire" not in output or [hold["is_backup_running"] for hold in holds] != [False]:
        return f"expected a hold without a backup; got {output!r} and {holds}"
    metric = f'keelkv_log_archive_hold_idle_seconds{{archive="{holds[0]["id"]}"}}'
    if not poll_until(lambda: metric in str(cluster.fetch_http("log-a2", "/metrics")), 30):
        return f"expected {metric} on an added node"
    cluster.run_command("remove-node", "--name", "log-b1")
    cluster.run_command("remove-node", "--name", "log-c1", "--timeout", 1, check=False)
    if not poll_until(lambda: "removal of log-c1 waits" in cluster.run_command("status")[1], 30):
        return f"expected the last move to wait; got {cluster.run_command('status')[1]}"
    return None


def main():
    with Deployment(1, "--set", "log.journal_size=8MiB") as cluster, Archive(cluster) as archive:
        retire = ["backup", "retire", "--config", cluster.configuration_path, *archive.options]
        # A new member copies a log that was never trimmed from its beginning.
        write_numbered_keys(cluster, "before")
        cluster.run_command("snapshot")
        with contextlib.ExitStack() as stack:
            backup = stack.enter_context(archive.run_backup())
            archive.wait_until_archived()
            if not IS_CONTROL:
                backup.kill()
            for site in "abc":
                cluster.stop_node(f"log-{site}1")
            for site in "abc":
                cluster.start_node(f"log-{site}1")
            write_numbered_keys(cluster, "during")
            restore_time = format_time(mark_time())
            write_numbered_keys(cluster, "after")
            cluster.run_command("snapshot")
            for site in "abc":
                cluster.add_node(f"log-{site}2")
            cluster.retire_node("log-a1")
            if not IS_CONTROL:
                if problem := take_snapshot_without_backup(cluster):
                    return False, problem
                stack.enter_context(archive.run_backup())
            archive.wait_until_archived()
            cluster.run_command("remove-node", "--name", "log-c1", check=False)
            if "stop it first" not in (error := run_keelkv(*retire, check=False).stderr):
                return False, f"expected a refusal to retire a running backup; got {error!r}"
        wait_until(lambda: "log-c1" not in cluster.run_command("status")[1], 60, "the last move")
        write_numbered_keys(cluster, "unarchived")
        run_keelkv(*retire)
        output = cluster.run_command("snapshot", "--timeout", 30)[1]
        if (
            "logs of 1 shards are trimmed" not in output
            or "Archive" in cluster.run_command("status")[1]
        ):
            return False, f"expected a trim and no hold after the retirement; got {output!r}"
        return archive.check_key_count(restore_time, 60)


run_main(main)
