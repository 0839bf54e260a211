"""The planned stop of a router's endpoint makes a pipelined script fail.

1. The cluster has two shards. A client of a router repeats a pipeline: a script that declares a key
   of the first shard and increments an undeclared key of the second, and a GET of that key.
2. The router's endpoint gets SIGTERM, and the router moves to another.
3. The same pipeline must still succeed. The control stops no node.
"""

import os
import signal

from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main, wait_until
from regression.support.cross_shard import find_tag
from regression.support.endpoint_helpers import call_pipeline
from regression.support.router_helpers import RouterProcess, call_checked, get_endpoint, get_pid

KNOWN_ISSUE = "An endpoint refuses the first pipelined script with a key of another shard"
IS_SOAK = True
SCRIPT = "return redis.call('INCR', ARGV[1])"


def main():
    with HealthyCluster(2, "--workers", 1) as cluster:
        key = f"{find_tag(cluster, 1)}counter"
        commands = [("EVAL", SCRIPT, 1, find_tag(cluster, 0), key), ("GET", key)]
        endpoints = [get_endpoint(cluster, f"data-{site}1") for site in "abc"]
        with RouterProcess(endpoints, "--silence-timeout", "30s") as router:
            client = Connection(router.address, 30)
            call_checked(client, *commands[0])
            replies = call_pipeline(client, commands)
            if not IS_CONTROL:
                node_name = router.find_active_node()
                os.kill(get_pid(cluster, node_name), signal.SIGTERM)
                wait_until(
                    lambda: router.find_active_node() not in (None, node_name), 30, "the move"
                )
            replies += call_pipeline(client, commands)
    expected = [2, "2", 3, "3"]
    return replies == expected, f"expected {expected}; got {replies}"


run_main(main)
