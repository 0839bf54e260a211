"""Log disks that are full of live data refuse growth definitely, and deleting data frees them."""

import random
import time

import pytest

from harness import SITES, ReplyError, wait_until

pytestmark = pytest.mark.prefers_memory

VALUE_BYTES = 200_000
# This exceeds the time after which a leader whose records do not commit steps down.
OBSERVATION_S = 6
SETTINGS = {"log_nodes.max_disk_size": "160MiB", "log.journal_size": "16MiB"}


def make_value(index):
    return random.Random(index).randbytes(VALUE_BYTES // 2).hex()


def try_write(connection, *arguments):
    try:
        connection.execute(*arguments)
    except ReplyError as error:
        assert str(error).startswith("OOM") and "disks of the log nodes" in str(error)
        return False
    return True


def fill_disks(connection):
    """Returns the number of keys once every write has been refused for OBSERVATION_S."""
    key_count = 0
    last_success_time = time.monotonic()
    while time.monotonic() < last_success_time + OBSERVATION_S:
        assert key_count < 2000
        if try_write(connection, "SET", f"key{key_count}", make_value(key_count)):
            key_count += 1
            last_success_time = time.monotonic()
        else:
            assert connection.execute("GET", f"key{key_count}") is None
            assert connection.execute("GET", f"key{key_count - 1}") == make_value(key_count - 1)
            time.sleep(0.05)
    return key_count


def wait_until_writable(connection):
    wait_until(lambda: try_write(connection, "SET", "new", make_value(0)), "writes resume")


@pytest.mark.parametrize("command", [("DEL",), ("PEXPIRE", 1000)], ids=["del", "expiry"])
def test_deleting_half_of_the_keys_recovers(start_cluster, command):
    cluster = start_cluster(shard_count=1, settings=SETTINGS)
    epoch = cluster.get_shard()["epoch"]
    with cluster.connect_to_primary() as connection:
        key_count = fill_disks(connection)
        for index in range(0, key_count, 2):
            assert connection.execute(command[0], f"key{index}", *command[1:]) == 1
        wait_until_writable(connection)
        for index in range(1, key_count, 2):
            assert connection.execute("GET", f"key{index}") == make_value(index)
    assert cluster.get_shard()["epoch"] == epoch


def test_transactions_are_refused_whole_and_a_flush_after_a_restart_recovers(start_cluster):
    cluster = start_cluster(shard_count=1, settings=SETTINGS)
    with cluster.connect_to_primary() as connection:
        key_count = fill_disks(connection)
        script = "redis.call('DEL', KEYS[1]) redis.call('SET', KEYS[1], 1)"
        assert not try_write(connection, "EVAL", script, 1, "key0")
        for arguments in [("MULTI",), ("DEL", "key0"), ("SET", "key0", 1)]:
            connection.execute(*arguments)
        with pytest.raises(ReplyError, match=r"EXECABORT.*disks of the log nodes"):
            connection.execute("EXEC")
    cluster.kill_nodes(*SITES)
    cluster.start_nodes(*SITES)
    cluster.wait_until_replicated()
    with cluster.create_client() as client:
        assert client.execute("DBSIZE", key="key0") == key_count
        assert client.execute("GET", "key0") == make_value(0)
        client.execute("FLUSHALL", key="key0")
        wait_until_writable(client)
