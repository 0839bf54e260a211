"""A data node that receives no periodic status routes, reports and administers correctly."""

from harness import Connection, wait_until


def test_second_node_of_site_follows_failures_and_takes_over(start_cluster):
    cluster = start_cluster(shard_count=2, worker_count=1, up_arguments=("--data-nodes", 2))
    addresses = {
        copy["node"]: copy["address"]
        for shard in cluster.wait_until_replicated()["shards"]
        for copy in [shard["primary"], *shard["replicas"]]
    }

    def wait_for_failed_nodes(*names):
        expected_addresses = {addresses[name] for name in names}

        def is_current():
            with Connection(addresses["data-b2"]) as connection:
                rows = [
                    line.split() for line in connection.execute("CLUSTER", "NODES").splitlines()
                ]
            failed_rows = [row for row in rows if "fail" in row[2]]
            failed_addresses = {row[1].partition("@")[0] for row in failed_rows}
            has_failed_primary = any("master" in row[2] and row[8:] for row in failed_rows)
            return failed_addresses == expected_addresses and not has_failed_primary

        wait_until(is_current, f"data-b2 routes around exactly {names}")

    for name in ("data-a1", "data-c2", "data-b1"):
        cluster.pause_nodes(name)
        wait_for_failed_nodes(name)
        cluster.resume_nodes(name)
        wait_for_failed_nodes()

    cluster.wait_until_healthy()
    cluster.run_cluster("failover", "--shard", 0, address=addresses["data-b2"])
    cluster.kill_nodes("data-a1", "data-b1")
    wait_for_failed_nodes("data-a1", "data-b1")
