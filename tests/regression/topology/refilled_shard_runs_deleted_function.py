"""Sent to every primary during a resharding, FUNCTION DELETE and LOAD leave every shard with the
same code.

1. Load library "rewards_v1", whose function "reward" adds 1, on all 3 shards. Start a resharding to
   2 shards.
2. Once the topology no longer lists the emptied shard, delete that library on every listed primary,
   and load
   "rewards_v2", whose "reward" adds 100. The control does this before the resharding.
3. Change the goal back to 3 shards. FCALL must add 100 on every shard.
"""

from regression.topology.deployment import Deployment, SlotClient
from regression.scenario import IS_CONTROL, Connection, run_main, wait_until


LIBRARY = (
    "#!lua name={}\nredis.register_function('reward', function(keys) return redis.call('incrby',"
    " keys[1], {}) end)"
)


def main():
    with Deployment(3) as cluster:

        def list_primaries():
            return {
                f"{entry[2][0]}:{entry[2][1]}"
                for entry in Connection(cluster.address).call("CLUSTER", "SLOTS")
            }

        def call_primaries(*request, expected):
            replies = [Connection(address).call(*request) for address in list_primaries()]
            assert set(replies) == {expected}, replies

        def replace_library():
            call_primaries("FUNCTION", "DELETE", "rewards_v1", expected="OK")
            call_primaries(
                "FUNCTION", "LOAD", LIBRARY.format("rewards_v2", 100), expected="rewards_v2"
            )

        call_primaries("FUNCTION", "LOAD", LIBRARY.format("rewards_v1", 1), expected="rewards_v1")
        if IS_CONTROL:
            replace_library()
        cluster.run_command("reshard", "--shards", 2, "--timeout", 0, check=False)
        wait_until(lambda: len(list_primaries()) == 2, 30, "a topology with 2 shards")
        if not IS_CONTROL:
            replace_library()
        cluster.run_command("reshard", "--shards", 3, "--timeout", 60)
        client = SlotClient(cluster.list_seed_addresses)
        replies = [
            client.call(key, "FCALL", "reward", 1, key) for key in map("gold:{}".format, range(90))
        ]
        libraries = sorted(
            [library[1] for library in Connection(address).call("FUNCTION", "LIST")]
            for address in list_primaries()
        )
        return (
            set(replies) == {100},
            (
                "expected 100 from all 90 calls, got"
                f" {({reply: replies.count(reply) for reply in replies})}; the shards have the"
                f" libraries {libraries}"
            ),
        )


run_main(main)
