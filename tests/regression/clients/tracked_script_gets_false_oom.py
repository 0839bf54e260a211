"""A read-only script that needs no memory gets OOM if its connection has CLIENT TRACKING.

1. A node with max_memory 256 MiB holds no keys.
2. A connection enables tracking (not in the control), and runs a script that reads one key with a
   name of 2,000 bytes 200,000 times. That takes well under script_timeout.
3. The script must return its result.
"""

from regression.clients.client_helpers import PushConnection, check_reply
from regression.scenario import IS_CONTROL, Cluster, run_main

SCRIPT = "for index = 1, 200000 do redis.call('EXISTS', KEYS[1]) end return 'done'"
SETTINGS = ["--set", "data_nodes.max_memory=256MiB", "--set", "server.script_timeout=5s"]


def main():
    with Cluster(1, "--workers", 1, *SETTINGS) as cluster:
        cluster.wait_until_healthy()
        client = PushConnection(cluster.get_primary()["address"])
        check_reply(client.call("CLIENT", "TRACKING", "OFF" if IS_CONTROL else "ON"), "OK")
        reply = client.call("EVAL_RO", SCRIPT, 1, "k" * 2000)
        return reply == "done", f"expected 'done'; got {reply!r}"


run_main(main)
