"""WAIT does not count a replica whose higher LSN belongs to a log that a forced recovery discarded.

1. Kill site c, and write 300 keys, which the control leaves out.
2. Kill log-a1 and data-b1, and isolate site a, where data-a1 keeps running.
3. Wipe log-b1, and force a recovery from log-c1.
4. Let data-a1 reach the primary data-b1, but no log node.
5. After a new write, WAIT and WAITAOF must not count two replicas.
"""

from regression.clients.client_helpers import check_reply
from regression.log.log_faults import LogCluster
from regression.scenario import IS_CONTROL, Connection, SetupError, run_main, wait_until

PRIMARY_ADDRESS = "127.0.0.1:7300"


def count_replicas():
    """Returns the counts of WAIT and WAITAOF, or None until the primary lists both replicas."""
    client = Connection(PRIMARY_ADDRESS)
    if "connected_slaves:2" not in client.call("INFO", "replication"):
        return None
    if client.call("SET", "key", "new") != "OK":
        return None
    wait_reply, waitaof_reply = client.call("WAIT", 2, 500), client.call("WAITAOF", 0, 2, 500)
    if not isinstance(wait_reply, int) or not isinstance(waitaof_reply, list):
        return None
    return wait_reply, waitaof_reply[1]


def main():
    settings = ["--set", "log.lease_duration=1s", "--set", "controller.spread_primaries_after=1h"]
    with LogCluster(1, *settings) as cluster:
        cluster.write_keys("old", 10)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "c")
        cluster.write_keys("discarded", 0 if IS_CONTROL else 300)
        cluster.wait_until_replicated()
        cluster.run_local("kill", "log-a1", "data-b1")
        cluster.run_local("isolate", "a")
        cluster.run_local("wipe", "log-b1")
        cluster.run_local("start", "b", "c")
        cluster.seeds = cluster.seeds[1:]
        if (result := cluster.force_recovery()) is None or result.returncode:
            raise SetupError("the forced recovery failed")
        check_reply(cluster.call("SET", "key", "recovered"), "OK")

        def hand_over_shard():
            cluster.run_cluster("failover", "--shard", 0, "--to", "data-b1", check=False)
            return Connection(PRIMARY_ADDRESS).call("SET", "key", "recovered") == "OK"

        wait_until(hand_over_shard, 30, "the handover to data-b1")
        cluster.run_local("pause", "data-a1")
        cluster.run_local("heal")
        cluster.run_local("isolate", "a", "--from", "c")
        cluster.run_local("delay", "log-b1", "--delay-ms", 10000)
        cluster.run_local("resume", "data-a1")
        counts = wait_until(count_replicas, 30, "data-b1 to list two replicas")
    return max(counts) < 2, f"expected at most 1 replica; WAIT and WAITAOF counted {counts}"


run_main(main)
