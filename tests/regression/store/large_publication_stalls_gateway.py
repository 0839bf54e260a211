"""A script's work delays no other client of a gateway by 50 ms.

1. A client of a replica's site address runs a script that publishes 14 messages of 15 MiB. In the
   control, they have 15 bytes.
2. Another client of that address sends PING meanwhile.
"""

from regression.support.cluster_helpers import SmallCluster, get_site
from regression.scenario import IS_CONTROL, Connection, Router, run_main
from regression.store.store_helpers import LatencyProbe, call_checked

KNOWN_ISSUE = "A gateway receives and decodes all messages of a request in one step"
IS_RACE_DEPENDENT = True
SCRIPT = "for i = 1, 14 do redis.call('SPUBLISH', KEYS[1], ARGV[1]) end"
SETTINGS = (
    *("data_nodes.max_memory=4GiB", "log.lease_duration=5s"),
    *("server.write_timeout=30s", "server.script_timeout=20s"),
)


def main():
    with SmallCluster(1, *SETTINGS) as cluster:
        status = cluster.get_status()
        site = get_site(status["shards"][0]["replicas"][0]["node"])
        (entry,) = (entry for entry in status["sites"] if entry["name"] == site)
        client = Router(entry["client_addresses"][:1], 60)
        call_checked(client, "EXISTS", "channel")
        address = "{}:{}".format(*client.connection.socket.getpeername())
        probe = LatencyProbe(Connection(address, 60), "PING")
        payload = b"x" * (15 if IS_CONTROL else 15 * 2**20)
        call_checked(client, "EVAL", SCRIPT, 1, "channel", payload)
        latency_s = probe.stop()
    return latency_s < 0.05, f"expected PING within 0.05 s; it took {latency_s:.2f} s"


run_main(main)
