"""Through an upgraded node, a forced recovery keeps the replicas' state beside nodes of 0.4.0.

1. Start 0.4.0, and upgrade data-b1 alone. Stop log-c1, write 50 keys and create a user.
2. Wipe log-a1 and log-b1, start all log nodes, and force the recovery through data-b1.
3. The command must succeed, and the keys and the user must exist.
"""

from harness.paths import RELEASED_KEELKV
from regression.scenario import EXECUTABLE, Connection, run_main, wait_until
from regression.topology.deployment import Deployment, SlotClient

KEYS = [f"key:{index}" for index in range(50)]


def main():
    with Deployment(2, executable=RELEASED_KEELKV["0.4.0"]) as cluster:
        cluster.restart_node("data-b1", EXECUTABLE)
        address = cluster.get_address("data-b1")
        cluster.run_local("kill", "log-c1")
        client = SlotClient(cluster.list_seed_addresses)
        assert all(client.call(key, "SET", key, 1) == "OK" for key in KEYS)
        assert Connection(address, 30).call("ACL", "SETUSER", "game", "on") == "OK"
        cluster.run_local("wipe", "log-a1", "log-b1")
        for name in ("log-a1", "log-b1", "log-c1"):
            cluster.start_node(name)

        def is_diagnosed():
            status = cluster.get_cluster_status(address)
            return all(
                log["needs_forced_recovery"]
                and all(member["health"] != "unreachable" for member in log["log_members"])
                for log in (status["cluster"], *status["shards"])
            )

        wait_until(is_diagnosed, 30, "the advice to force a recovery")
        exit_code, output = cluster.run_command(
            "force-recover", "--accept-data-loss", "--timeout", 60, address=address, check=False
        )
        if exit_code != 0:
            return False, f"expected exit code 0, got {exit_code}: {output.splitlines()[-1]}"
        key_count = sum(client.call(key, "GET", key) == "1" for key in KEYS)
        users = Connection(address, 30).call("ACL", "USERS")
        is_complete = key_count == len(KEYS) and "game" in users
        return is_complete, f"expected {len(KEYS)} keys and the user, got {key_count} and {users}"


run_main(main)
