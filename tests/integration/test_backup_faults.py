"""A time that a backup has reported stays restorable, or the backup reports why it is not."""

import json
import signal
import subprocess
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager

import pytest

from harness import KEELKV, REPOSITORY_ROOT, run_keelkv, wait_until
from harness.backup import (
    count_archived_keys,
    count_keys,
    delete_parity,
    format_time,
    make_backup_arguments,
    read_restorable_range,
    restore_archive,
    run_backup,
    run_backup_once,
    run_tool,
    wait_until_archived,
    write_keys,
)
from harness.clocks import SETTING_BYTES, NodeClocks, create_shim_environment
from regression.backup.s3_mock import S3Mock

HOUR_S = 3600


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "archive"


@pytest.fixture
def archive(directory):
    return ["--archive", directory]


def get_next_millisecond():
    """Returns a time that follows every earlier write, also after rounding."""
    time.sleep(0.002)
    return time.time()


def make_wrong_clock_environment(clock_directory, offset_s):
    environment = create_shim_environment(clock_directory) | {"KEELKV_CLOCK_NAME": "tool"}
    (clock_directory / "tool").write_bytes(bytes(2 * SETTING_BYTES))
    NodeClocks(clock_directory / "tool").wall.shift_by(offset_s)
    return environment


def wait_until_holding(archive):
    """The second round is the first that holds the trimming."""
    wait_until_archived(archive)
    wait_until_archived(archive)


@contextmanager
def pause_backup(backup, archive):
    wait_until_holding(archive)
    backup.process.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        backup.process.send_signal(signal.SIGCONT)


def extract_released_archive(name, directory):
    path = REPOSITORY_ROOT / "tests" / "released_formats" / "archives" / f"{name}.tar.xz"
    with tarfile.open(path) as files:
        files.extractall(directory)


@pytest.mark.soak
def test_archive_outage_longer_than_a_trim_hold_leaves_no_gap(start_cluster, archive, directory):
    cluster = start_cluster()
    moved_directory = directory.with_name("moved")
    with run_backup(cluster, archive):
        wait_until_holding(archive)
        directory.rename(moved_directory)
        write_keys(cluster, "during the outage")
        outage_time = get_next_millisecond()
        write_keys(cluster, "later")
        with cluster.connect_to_primary() as primary:
            primary.execute("KEELKV", "SNAPSHOT", 0)
        time.sleep(70)
        moved_directory.rename(directory)
        wait_until_archived(archive)
    assert count_archived_keys(archive, outage_time) == 20


def test_earlier_run_stays_restorable_after_a_trim(start_cluster, archive):
    cluster = start_cluster(shard_count=2)
    write_keys(cluster, "first")
    run_backup_once(cluster, archive)
    first_range = read_restorable_range(archive)
    write_keys(cluster, "second")
    gap_time = time.time()
    cluster.run_cluster("snapshot")
    run_backup_once(cluster, archive)

    assert count_archived_keys(archive, first_range["latest"]) == 20
    assert count_archived_keys(archive) == 40
    assert "has a gap" in restore_archive(archive, cluster, gap_time, check=False).stderr
    times = read_restorable_range(archive)
    assert (times["oldest"], times["gap-start"]) == (first_range["earliest"], first_range["latest"])
    with run_backup(cluster, archive) as backup:
        wait_until(lambda: backup.read_metric("gaps") == 1, "a metric shows the gap")
        gap_end = backup.read_metric("gap_end_timestamp_seconds")
    assert gap_end == pytest.approx(times["gap-end"], abs=0.001)


def test_time_after_the_archive_is_refused_without_a_shard_id(cluster, archive):
    run_backup_once(cluster, archive)
    error = restore_archive(archive, cluster, time.time() + 60, check=False).stderr
    assert "the cluster is archived only until" in error


def test_primary_with_a_clock_that_is_ahead_loses_nothing(start_cluster, archive):
    cluster = start_cluster(has_clock_shim=True)
    clock = cluster.get_clocks(cluster.wait_for_primary(0)["node"]).wall
    write_keys(cluster, "before")
    clock.shift_by(HOUR_S)
    write_keys(cluster, "ahead", 1)
    clock.reset()
    write_keys(cluster, "after")
    run_backup_once(cluster, archive)
    assert count_archived_keys(archive) == 41


def test_released_archive_with_a_wrong_timestamp_loses_nothing(cluster, directory, archive):
    """It has 200 keys, then one whose entry is an hour ahead, then 100 more."""
    extract_released_archive("wrong-timestamp", directory)
    restore_archive(archive, cluster)
    assert count_keys(cluster) == 301


def test_time_that_may_precede_a_write_with_a_wrong_timestamp_is_refused(directory, archive):
    def check_restore(time_text, *options):
        return run_tool("restore", *archive, "--check", "--time", time_text, *options, check=False)

    extract_released_archive("wrong-timestamp", directory)
    changes = run_tool("backup", "history", *archive, "--match", "*").stdout.splitlines()
    uncertain_time = changes[201].split()[0]
    refusal = check_restore(uncertain_time)
    assert refusal.returncode == 1
    certain_time = refusal.stderr.partition("exclude them with --time ")[2].partition(",")[0]
    # Release 0.1 has marked no timestamp, so each time in its archive needs the option.
    assert "has 200 keys" in check_restore(certain_time, "--allow-later-writes").stdout
    assert "has 201 keys" in check_restore(uncertain_time, "--allow-later-writes").stdout


def test_check_accepts_a_stream_whose_consumers_exceed_a_record(cluster, archive):
    with cluster.create_client() as client:
        client.execute("XGROUP", "CREATE", "stream", "group", 0, "MKSTREAM")
        for index in range(70):
            client.execute("XGROUP", "CREATECONSUMER", "stream", "group", f"{index:1048576}")
    run_backup_once(cluster, archive)
    assert count_archived_keys(archive) == 1
    run_tool("restore", *archive, "--address", cluster.address, "--replace")


def test_released_archive_with_a_gap_and_a_removed_shard_is_restored(directory, archive):
    """Its file `key-counts` has times at which the release restored it, and the results."""
    extract_released_archive("gap-and-resharding", directory)
    lines = (directory / "key-counts").read_text().splitlines()
    assert len(lines) == 4
    for unix_seconds, key_count in map(str.split, lines):
        archived_count = count_archived_keys(archive, float(unix_seconds), "--allow-later-writes")
        assert archived_count == int(key_count)


@pytest.mark.parametrize("offset_s", [-1000 * HOUR_S, 1000 * HOUR_S])
def test_wrong_clock_of_the_backup_expires_and_loses_nothing(cluster, archive, tmp_path, offset_s):
    environment = make_wrong_clock_environment(tmp_path / "clocks", offset_s)
    write_keys(cluster, "first")
    first_time = get_next_millisecond()
    write_keys(cluster, "second")
    run_backup_once(cluster, archive)
    cluster.run_cluster("snapshot")
    write_keys(cluster, "third")
    options = ["--once", "--retention", "168h", "--snapshot-interval", "1ms"]
    run_keelkv(*make_backup_arguments(cluster, archive), *options, environment=environment)

    assert count_archived_keys(archive, first_time) == 20
    assert count_archived_keys(archive) == 60
    assert first_time < read_restorable_range(archive)["latest"] <= time.time()


def test_repair_with_a_clock_that_is_behind_keeps_new_keys(cluster, archive, tmp_path):
    names = ["{p}string", "{p}hash", "{p}large"]
    deadline_ms = int(time.time() * 1000) + 2000
    with cluster.connect_to_primary() as primary:
        primary.execute("SET", "{p}lasting", "old", "EX", HOUR_S)
        primary.execute("SET", names[0], "old", "PXAT", deadline_ms)
        primary.execute("HSETEX", names[1], "PXAT", deadline_ms, "FIELDS", 1, "field", "old")
        primary.execute("SET", names[2], "x" * 2_000_000, "PXAT", deadline_ms)
        wait_until(lambda: primary.execute("EXISTS", *names) == 0, "the keys expire")
        primary.execute_pipeline([("SET", name, "new") for name in [*names, "{p}lasting"]])
        run_backup_once(cluster, archive)
        options = ["--time", format_time(deadline_ms / 1000 - 0.01), "--hash-tag", "p"]
        options += ["--address", cluster.address, "--replace", "--keep-new-keys"]
        environment = make_wrong_clock_environment(tmp_path / "clocks", -HOUR_S)
        run_keelkv("restore", *archive, *options, environment=environment)
        assert primary.execute("MGET", *names, "{p}lasting") == ["new", "new", "new", "old"]
        assert primary.execute("DBSIZE") == 4 and primary.execute("TTL", "{p}lasting") > 0


def test_restore_continues_after_its_only_given_node_stops(start_cluster, archive, directory):
    source, target = start_cluster(), start_cluster()
    write_keys(source, "key")
    run_backup_once(source, archive)
    server = S3Mock()
    for path in [directory / "catalog", *directory.glob("shard-*/*/*")]:
        server.objects[str(path.relative_to(directory))] = path.read_bytes()
    node_names = [target.wait_for_primary()["node"]]

    def stop_node(_method, name):
        if "/log/" in name and node_names:
            target.kill_nodes(node_names.pop())

    server.before_request = stop_node
    run_tool("restore", *server.options, "--address", target.wait_for_primary()["address"])
    assert not node_names and count_keys(target) == 20


def test_wrong_clock_of_the_restore_skips_no_key(start_cluster, archive, tmp_path):
    source, target = start_cluster(), start_cluster()
    with source.create_client() as client:
        client.execute("SET", "session", "token", "EX", HOUR_S // 2)
    run_backup_once(source, archive)
    environment = make_wrong_clock_environment(tmp_path / "clocks", HOUR_S)
    run_keelkv("restore", *archive, "--address", target.address, environment=environment)
    assert count_keys(target) == 1


def test_moved_archive_is_reported_and_continued_once_it_is_back(cluster, directory, archive):
    with run_backup(cluster, archive) as backup:
        write_keys(cluster, "before")
        wait_until_archived(archive)
        moved_directory = directory.rename(directory.with_name("moved"))
        write_keys(cluster, "after")
        wait_until(lambda: backup.read_metric("failing"), "the backup fails")
        assert run_tool("backup", "status", *archive, check=False).returncode == 1
        moved_directory.rename(directory)
        wait_until_archived(archive)
        wait_until(lambda: not backup.read_metric("failing"), "the backup works again")
    assert count_archived_keys(archive) == 40


def damage_object(path, is_deleted):
    if is_deleted:
        path.unlink()
    else:
        path.write_bytes(path.read_bytes()[::-1])


@pytest.mark.parametrize("is_deleted", [True, False], ids=["deleted", "corrupt"])
def test_damaged_objects_are_repaired_from_their_parity(cluster, directory, archive, is_deleted):
    write_keys(cluster, "first")
    cluster.run_cluster("snapshot")
    with run_backup(cluster, archive):
        write_keys(cluster, "second")
        wait_until_archived(archive)
    paths = [min(directory.glob(f"shard-0/{kind}/*")) for kind in ("log", "snapshots")]
    contents = [path.read_bytes() for path in paths]
    for path in [*paths, directory / "catalog"]:
        damage_object(path, is_deleted)
    run_tool("backup", "status", *archive)
    assert count_archived_keys(archive) == 40

    with run_backup(cluster, archive) as backup:
        wait_until(lambda: backup.read_metric("repaired_objects_total") >= 2, "both are repaired")
        assert not backup.read_metric("failing")
    assert [path.read_bytes() for path in paths] == contents


@pytest.mark.parametrize("is_deleted", [True, False], ids=["deleted", "corrupt"])
def test_log_object_without_a_copy_is_reported_until_it_is_put_back(
    cluster, directory, archive, is_deleted
):
    write_keys(cluster, "key")
    run_backup_once(cluster, archive)
    path = min(directory.glob("shard-0/log/*"))
    contents = path.read_bytes()
    damage_object(path, is_deleted)
    delete_parity(directory)
    assert (
        "missing or corrupt"
        in run_tool(*make_backup_arguments(cluster, archive), "--once", check=False).stderr
    )
    assert "missing or corrupt" in run_tool("restore", *archive, "--check", check=False).stderr

    with run_backup(cluster, archive) as backup:
        # The backup requests the snapshot that this needs.
        wait_until_archived(archive)
        assert count_archived_keys(archive) == 20
        assert "missing or corrupt" in run_tool("backup", "status", *archive, check=False).stderr
        wait_until(lambda: backup.read_metric("damaged_shards") == 1, "a metric shows the damage")

        path.write_bytes(contents)
        wait_until(lambda: backup.read_metric("damaged_shards") == 0, "the damage is gone")


def damage_until_reported(backup, directory, path, is_deleted):
    """Repeats the damage, since `backup` may write the parity again and then repair the object."""
    corrupt_contents = path.read_bytes()[::-1]

    def is_reported_or_damage_again():
        if backup.read_metric("damaged_shards") == 1:
            return True
        delete_parity(directory)
        if is_deleted:
            path.unlink(missing_ok=True)
        else:
            path.write_bytes(corrupt_contents)
        return False

    wait_until(is_reported_or_damage_again, "a metric shows the damage")


@pytest.mark.parametrize("is_deleted", [True, False], ids=["deleted", "corrupt"])
def test_running_backup_fails_from_the_damage_of_a_log_object_until_a_snapshot(
    cluster, directory, archive, is_deleted
):
    write_keys(cluster, "key")
    # The next backup starts another parity group, and so has no copy of this object in memory.
    run_backup_once(cluster, archive)
    path = min(directory.glob("shard-0/log/*"))
    contents = path.read_bytes()
    data_nodes = ("data-a1", "data-b1", "data-c1")
    with run_backup(cluster, archive) as backup:
        wait_until_archived(archive)
        # No data node can now take the snapshot that ends the failure.
        cluster.kill_nodes(*data_nodes)
        wait_until(lambda: not backup.read_metric("failing"), "the backup needs no data node")
        damage_until_reported(backup, directory, path, is_deleted)
        wait_until(lambda: backup.read_metric("failing"), "the backup fails")
        assert "missing or corrupt" in run_tool("backup", "status", *archive, check=False).stderr
        assert "missing or corrupt" in run_tool("restore", *archive, "--check", check=False).stderr
        assert backup.read_metric("failing")

        cluster.start_nodes(*data_nodes)
        wait_until_archived(archive)
        wait_until(lambda: not backup.read_metric("failing"), "the backup works again")
        assert count_archived_keys(archive) == 20
        assert backup.read_metric("damaged_shards") == 1

        path.write_bytes(contents)
        wait_until(lambda: backup.read_metric("damaged_shards") == 0, "the damage is gone")


def test_damaged_snapshot_is_copied_again(cluster, directory, archive):
    write_keys(cluster, "key")
    cluster.run_cluster("snapshot")
    run_backup_once(cluster, archive)
    path = min(directory.glob("shard-0/snapshots/*"))
    path.unlink()
    delete_parity(directory)
    with run_backup(cluster, archive):
        wait_until(path.exists, "the object is written again")
        wait_until_archived(archive)
        delete_parity(directory)
        path.unlink()
        wait_until(path.exists, "the running backup writes the object again")
        wait_until_archived(archive)
    assert count_archived_keys(archive) == 20


def test_second_backup_causes_no_gap_in_the_first(cluster, archive, tmp_path):
    with run_backup(cluster, archive) as backup, ThreadPoolExecutor() as executor:
        with pause_backup(backup, archive):
            write_keys(cluster, "first")
            first_time = get_next_millisecond()
            write_keys(cluster, "second")
            other_archive = ["--archive", tmp_path / "other"]
            with run_backup(cluster, other_archive):
                wait_until_holding(other_archive)
            snapshot = executor.submit(cluster.run_cluster, "snapshot")
            # The command returns once the log is trimmed, which the paused backup must delay.
            wait([snapshot], timeout=3)
        snapshot.result()
        wait_until_archived(archive)
        assert count_archived_keys(archive, first_time) == 20
        assert backup.read_metric("gaps") == 0


def test_backup_stops_writing_once_another_has_written_its_archive(cluster, archive):
    def has_stopped(backup):
        return backup.read_metric("failing") and backup.read_metric("lag_seconds") > 2

    with run_backup(cluster, archive) as first, run_backup(cluster, archive) as second:
        wait_until(lambda: any(map(has_stopped, (first, second))), "one backup fails")
        write_keys(cluster, "key")
        wait_until_archived(archive)
    assert count_archived_keys(archive) == 20


def test_shard_that_is_added_and_removed_between_two_rounds_leaves_no_gap(cluster, archive):
    with run_backup(cluster, archive) as backup:
        with pause_backup(backup, archive):
            cluster.run_cluster("reshard", "--shards", 2)
            write_keys(cluster, "first")
            first_time = get_next_millisecond()
            write_keys(cluster, "second")
            cluster.run_cluster("reshard", "--shards", 1)
        wait_until_archived(archive)
        wait_until_archived(archive)
        assert count_archived_keys(archive, first_time) == 20
        assert "gap-start" not in read_restorable_range(archive)


def test_sighup_does_not_stop_the_backup(cluster, archive):
    with run_backup(cluster, archive) as backup:
        backup.process.send_signal(signal.SIGHUP)
        write_keys(cluster, "key")
        assert backup.process.poll() is None
        wait_until_archived(archive)


@pytest.mark.parametrize("is_backup_restarted", [False, True])
def test_backup_of_an_earlier_cluster_holds_no_log(cluster, archive, is_backup_restarted):
    command = [KEELKV, *map(str, make_backup_arguments(cluster, archive)), "--interval", "100ms"]
    configuration = ("--config", cluster.directory / "keelkv.toml")

    def try_initialize():
        result = run_keelkv("cluster", "init", "--shards", 1, *configuration, check=False)
        return result.returncode == 0

    with subprocess.Popen(command) as backup:
        try:
            wait_until_archived(archive)
            if is_backup_restarted:
                backup.kill()
            cluster.reboot_nodes("a", "b", "c")
            cluster.wipe_nodes("a", "b", "c")
            time.sleep(1)
            cluster.start_nodes("a", "b", "c")
            time.sleep(1)
            wait_until(try_initialize, "the new cluster exists")
            backup.wait(timeout=30)
        finally:
            backup.kill()

    def is_refused_as_other_cluster():
        result = subprocess.run(command, capture_output=True, text=True, timeout=30, check=False)
        return "belongs to cluster" in result.stderr

    if is_backup_restarted:
        wait_until(is_refused_as_other_cluster, "the log nodes report the new cluster's ID")
    write_keys(cluster, "new")
    assert json.loads(cluster.run_cluster("status", "--json").stdout)["archive_holds"] == []
    assert "logs of 1 shards are trimmed" in cluster.run_cluster("snapshot", "--timeout", 20).stdout
