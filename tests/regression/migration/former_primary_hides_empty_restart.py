"""A source primary restarts empty, and the import deletes the only copy of its keys.

1. The import has copied a Valkey cluster without persistence, and is then stopped.
2. CLUSTER FAILOVER makes the replica of one shard its primary. The former primary keeps running.
3. The new primary restarts empty before a failover, so the former one copies its empty dataset.
4. The import is run again without --replace. It must stop and keep every key.
Control: there is no CLUSTER FAILOVER, so the original primary restarts empty.
"""

from regression.scenario import IS_CONTROL, run_main, wait_until
from regression.migration.sources import Scenario, fill_server

KEY_COUNT = 1000


def main():
    with Scenario() as scenario:
        primaries, replicas = scenario.start_source_cluster(2, 1)
        for node in primaries:
            fill_server(node, KEY_COUNT)
        first_import = scenario.start_import(primaries[0])
        first_import.wait_until_following()
        wait_until(lambda: scenario.count_keys() == KEY_COUNT, 10, "the copy")
        first_import.kill_process()
        primary, replica = primaries[1], replicas[1][0]
        if not IS_CONTROL:
            # A primary ignores the failover of a node that it does not know as a replica.
            wait_until(
                lambda: all(
                    node.call("CLUSTER", "NODES").count(" slave ") == 2 for node in primaries
                ),
                30,
                "the roles of both replicas",
            )
            replica.call("CLUSTER", "FAILOVER")
            wait_until(lambda: primary.get_info()["role"] == "slave", 20, "the failover")
            primary, replica = replica, primary
            replica.wait_until_replicating()
        primary.kill_process()
        (primary.directory / "dump.rdb").unlink(missing_ok=True)
        primary.start_process()
        wait_until(lambda: replica.call("DBSIZE") == 0, 20, "the empty replica")
        second_import = scenario.start_import(primaries[0])
        second_import.poll_until_following(20)
        key_count = scenario.count_keys()
        return (
            key_count == KEY_COUNT,
            (
                f"expected {KEY_COUNT} keys, got {key_count}; the import:"
                f" {second_import.get_last_event()[:150]}"
            ),
        )


run_main(main)
