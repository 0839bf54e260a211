"""A copy that moves keeps serving, and UNCERTAIN needs an unknown outcome after `write_timeout`.

1. Clients of site b's address use 6 shards: some increment counters, and some wait in `BLPOP queue
   0.2`. Each sends one request at a time and follows MOVED. The control uses the direct address.
2. Add data-b2, wait for the rebalancing, and remove data-b2 again; three times. No process fails or
   stops.
3. Every request must get its result.
"""

import collections
import threading
import time

from regression.scenario import IS_CONTROL, ErrorReply, run_main
from regression.topology.deployment import Deployment, SlotClient

CLIENT_COUNT = 32
ROUND_COUNT = 3


def main():
    with Deployment(6) as cluster:
        site = next(site for site in cluster.get_cluster_status()["sites"] if site["name"] == "b")
        seeds = [cluster.address] if IS_CONTROL else site["client_addresses"]
        errors, is_finished = collections.Counter(), threading.Event()

        def repeat_request(command, key, *arguments):
            client = SlotClient(lambda: seeds)
            while not is_finished.is_set():
                if isinstance(reply := client.call(key, command, key, *arguments), ErrorReply):
                    errors[f"{command}: {reply}"] += 1

        requests = [
            ("INCR", f"counter:{index}") if index % 2 else ("BLPOP", f"queue:{index}", 0.2)
            for index in range(CLIENT_COUNT)
        ]
        threads = [
            threading.Thread(target=repeat_request, args=request, daemon=True)
            for request in requests
        ]
        for thread in threads:
            thread.start()
        cluster.define_node("data-b2")
        cluster.start_node("data-b2")
        for _ in range(ROUND_COUNT):
            cluster.run_command(
                "add-node", "--config", cluster.configuration_path, "--name", "data-b2"
            )
            cluster.run_command("rebalance", "--timeout", 30)
            time.sleep(1.5)
            cluster.run_command("remove-node", "--name", "data-b2", "--timeout", 30)
            time.sleep(1.5)
        is_finished.set()
        for thread in threads:
            thread.join()
        return (
            not errors,
            f"expected no error in {ROUND_COUNT} rounds, got {dict(errors)}",
        )


run_main(main)
