"""A replica that has dropped its copy for lack of memory reports a digest mismatch afterwards.

1. data-c1, which has a limit of 128 MiB, is down while a string of 200 MB is created and deleted.
   In the control, the string has 1 MB.
2. It starts, lacks memory for the replay, and loads its copy again after a snapshot.
3. No copy has diverged, so it must not report that its digest differs.
"""

from regression.backup.backup_helpers import call_checked, create_router
from regression.scenario import IS_CONTROL, run_main, wait_until
from regression.topology.deployment import Deployment


def main():
    with Deployment(1) as cluster:
        cluster.wait_until_healthy()
        cluster.stop_node("data-c1")
        configuration = cluster.read_configuration()
        for node in configuration["nodes"]:
            if node["name"] == "data-c1":
                node["max_memory"] = "128MiB"
        cluster.write_configuration(configuration)
        router = create_router(cluster)
        call_checked(router, "SET", "large", "x")
        script = "return redis.call('SETRANGE', KEYS[1], ARGV[1], 'x')"
        call_checked(router, "EVAL", script, 1, "large", 1_000_000 if IS_CONTROL else 200_000_000)
        call_checked(router, "DEL", "large")
        cluster.start_node("data-c1")
        wait_until(
            lambda: IS_CONTROL or "rebuilding this copy" in cluster.read_output("data-c1"),
            60,
            "the failed replay",
        )
        cluster.run_command("snapshot")
        cluster.wait_until_healthy()
        cluster.run_command("failover", "--shard", 0)
        cluster.wait_until_healthy()
        output = cluster.read_output("data-c1")
    lines = [line for line in output.splitlines() if "rebuilding this copy" in line]
    return "state digest" not in output, f"expected no digest mismatch; the rebuilds are {lines}"


run_main(main)
