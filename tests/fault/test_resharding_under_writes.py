"""A resharding finishes whatever clients write to the moving slots."""

import itertools
import random
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from harness import ReplyError, encode_command, find_key_in_slots

pytestmark = pytest.mark.prefers_memory

KEPT_KEY = find_key_in_slots(range(0, 512))
MOVED_KEY = find_key_in_slots(range(16384 - 512, 16384))


def reshard_under_writes(cluster, commands, writer_count):
    """Each writer repeats `commands` as one pipeline. Returns the error codes that they got."""
    request = b"".join(encode_command(*command) for command in commands)
    has_ended = Event()

    def write_until_error():
        with cluster.connect_to_primary() as connection:
            while not has_ended.is_set():
                connection.socket.sendall(request)
                replies = [connection.read_reply() for _ in commands]
                if codes := {reply.code for reply in replies if isinstance(reply, ReplyError)}:
                    return codes
        return set()

    with ThreadPoolExecutor(writer_count) as executor:
        writers = [executor.submit(write_until_error) for _ in range(writer_count)]
        try:
            cluster.run_cluster("reshard", "--shards", 2, "--timeout", 60)
        finally:
            has_ended.set()
        return set().union(*(writer.result() for writer in writers))


@pytest.mark.parametrize("member_count", [100_000, pytest.param(1_000_000, marks=pytest.mark.soak)])
def test_shard_that_one_sorted_set_saturates_is_split(cluster, member_count):
    def make_zadd(members):
        pairs = ((generator.randrange(10**6), f"player:{member}") for member in members)
        return ("ZADD", MOVED_KEY, *itertools.chain.from_iterable(pairs))

    generator = random.Random(1)
    with cluster.connect_to_primary() as primary:
        for first in range(0, member_count, 5000):
            primary.execute(*make_zadd(range(first, first + 5000)))
    # Each member gets two scores, so that every repetition changes the set.
    batches = [generator.sample(range(member_count), 500) for _ in range(20)]
    assert reshard_under_writes(cluster, list(map(make_zadd, batches * 2)), 4) == {"MOVED"}
    with cluster.create_client() as client:
        assert client.execute("ZCARD", MOVED_KEY) == member_count


def test_script_that_copies_and_renames_between_slots_does_not_stall_a_move(cluster):
    script = """
        redis.call('COPY', KEYS[1], ARGV[1], 'REPLACE')
        redis.call('HINCRBY', ARGV[1], 'count', 1)
        redis.call('RENAME', ARGV[1], KEYS[1])
        redis.call('COPY', KEYS[1], ARGV[1])
    """
    with cluster.create_client() as client:
        client.execute("HSET", KEPT_KEY, "count", 0)
        # Every attempt to move this overlaps with the script.
        client.execute("SETRANGE", f"{{{MOVED_KEY}}}large", 10_000_000, "x")
        commands = [("EVAL", script, 1, KEPT_KEY, MOVED_KEY)] * 10
        assert reshard_under_writes(cluster, commands, 4) == {"ERR"}
        counts = [int(client.execute("HGET", key, "count")) for key in (KEPT_KEY, MOVED_KEY)]
    assert counts[0] == counts[1] > 0
