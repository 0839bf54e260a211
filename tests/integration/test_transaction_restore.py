"""Restores, exports and repairs an archive that has transactions across shards."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import datetime

import pytest

from harness import ReplyError, backup, run_keelkv, wait_until

ACCOUNTS = [f"account{index}" for index in range(60)]
TRANSFER_SCRIPT = """
for index = 2, #KEYS do redis.call('DECR', KEYS[index]) end
return redis.call('INCRBY', KEYS[1], #KEYS - 1)
"""


@contextmanager
def run_transfers(cluster):
    """Yields a function that waits for further transfers, and returns a time among them."""
    is_stopped = threading.Event()
    commit_times = []

    def send_transfers():
        with cluster.connect_to_endpoint() as client:
            while not is_stopped.is_set():
                payee, *payers = random.sample(ACCOUNTS, 3)
                block = [("DECR", payer) for payer in payers] + [("INCRBY", payee, 2)]
                with suppress(ReplyError):
                    if len(commit_times) % 2:
                        client.execute("EVAL", TRANSFER_SCRIPT, 3, payee, *payers)
                    else:
                        client.execute_pipeline([("MULTI",), *block, ("EXEC",)])
                    commit_times.append(time.time())

    def wait_for_transfers():
        count = len(commit_times)
        wait_until(lambda: len(commit_times) > count + 100, "transfers commit")
        return commit_times[count + 50]

    with ThreadPoolExecutor() as executor:
        senders = [executor.submit(send_transfers) for _ in range(6)]
        try:
            yield wait_for_transfers
        finally:
            is_stopped.set()
        for sender in senders:
            sender.result()


def read_balances(cluster):
    with cluster.connect_to_endpoint() as client:
        return [int(value or 0) for value in client.execute("MGET", *ACCOUNTS)]


def test_restore_and_export_to_any_time_conserve_the_total(start_cluster, tmp_path):
    source, target = start_cluster(shard_count=3), start_cluster(shard_count=2)
    archive = ["--archive", tmp_path / "archive"]
    with run_transfers(source) as wait_for_transfers:
        wait_for_transfers()
        source.run_cluster("snapshot")
        with backup.run_backup(source, archive, "--snapshot-interval", "1s"):
            backup.wait_until_archived(archive)
            times = [backup.read_restorable_range(archive)["earliest"], wait_for_transfers()]
            for shard_count in (4, 2):
                start_time = time.time()
                source.run_cluster("reshard", "--shards", shard_count)
                times.append((start_time + time.time()) / 2)
                source.run_cluster("snapshot")
                times.append(wait_for_transfers())
            backup.wait_until_archived(archive)

    states = set()
    for index, unix_seconds in enumerate([*times, None]):
        # A busy machine delivers entries late, and the tool then refuses the time.
        options = ["--replace", "--keep-users", "--allow-later-writes"]
        if index % 2:
            path = tmp_path / f"{index}.rdb"
            time_options = ["--time", backup.format_time(unix_seconds), "--allow-later-writes"]
            run_keelkv("export", *archive, *time_options, path)
            run_keelkv("import", "--address", target.address, "--replace", path)
            exported_balances = read_balances(target)
        backup.restore_archive(archive, target, unix_seconds, *options)
        balances = read_balances(target)
        assert sum(balances) == 0, unix_seconds
        assert index % 2 == 0 or balances == exported_balances
        states.add(tuple(balances))
    assert len(states) > 3


def test_export_of_an_archive_has_slots_deadlines_and_functions(start_cluster, tmp_path):
    cluster = start_cluster(shard_count=2)
    archive = ["--archive", tmp_path / "archive"]
    library = "#!lua name=library\nredis.register_function('get_one', function() return 1 end)"
    with cluster.connect_to_endpoint() as client:
        client.execute("FUNCTION", "LOAD", library)
        client.execute("SET", "b", "low slot", "PXAT", 4_000_000_000_000)
        client.execute("SET", "a", "high slot")
        backup.run_backup_once(cluster, archive)
        output = run_keelkv("export", *archive, "--slots", "0-8191", tmp_path / "dump.rdb").stdout
        assert output.startswith("Exported 1 keys as of 20")
        client.execute_pipeline([("FLUSHALL",), ("FUNCTION", "FLUSH")])
        run_keelkv("import", "--address", cluster.address, tmp_path / "dump.rdb")
        assert client.execute("MGET", "a", "b") == [None, "low slot"]
        assert client.execute("PEXPIRETIME", "b") == 4_000_000_000_000
        assert client.execute("FCALL", "get_one", 0) == 1

    path = tmp_path / "refused.rdb"
    result = run_keelkv("export", *archive, "--time", "2001-01-01T00:00:00Z", path, check=False)
    assert "the cluster had no shard at 2001" in result.stderr
    assert "either --address or --archive" in run_keelkv("export", path, check=False).stderr
    assert not path.exists()


@pytest.mark.parametrize("selected_index", [0, 1])
def test_repair_to_a_time_of_the_history_lists_split_transactions(
    start_cluster, tmp_path, selected_index
):
    """One of the two selected keys is on a participant, whichever shard is the home."""
    cluster = start_cluster(shard_count=3)
    archive = ["--archive", tmp_path / "archive"]
    keys = [cluster.find_key_in_shard(shard_id) for shard_id in range(3)]
    selected = keys[selected_index]
    payment = ["IDEMPOTENT", "payment", "EVAL", TRANSFER_SCRIPT, 3, *keys]
    with cluster.connect_to_endpoint() as client:
        client.execute("MSET", *(part for key in keys for part in (key, 10)))
        assert client.execute("MGET", *keys) == ["10"] * 3
        now = time.time()
        wait_until(lambda: time.time() > now + 0.3, "the timestamps differ")
        client.execute(*payment)
        client.execute("MSET", keys[1 - selected_index], 7, keys[2], 7)
        assert client.execute("GET", selected) != "10"
        backup.run_backup_once(cluster, archive)

        history = run_keelkv("backup", "history", *archive, "--key", selected).stdout.splitlines()
        assert len(history) == 2
        unix_seconds = datetime.fromisoformat(history[1].split()[0]).timestamp()
        options = ["--replace", "--key", selected, "--allow-later-writes"]
        lines = backup.restore_archive(archive, cluster, unix_seconds, *options).stdout.splitlines()
        assert lines[-2].startswith("The repair has split 1 archived transactions.")
        assert lines[-1].split()[1:] == sorted(f'"{key}"' for key in keys if key != selected)
        expected_values = ["10" if key == selected else "7" for key in keys]
        assert client.execute("MGET", *keys) == expected_values
        with pytest.raises(ReplyError, match="(?i)token"):
            client.execute(*payment)
        assert client.execute("MGET", *keys) == expected_values
