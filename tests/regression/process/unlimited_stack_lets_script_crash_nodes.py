"""Recursive input gets an error and stops no node, whatever RLIMIT_STACK is.

1. Start a cluster with `ulimit -s unlimited`, for which glibc gives each thread 2 MiB, and another
   with a limit of 1 MiB. The control sets a limit of 8 MiB.
2. Send a script that recurses through string.gsub to a site address, and a configuration whose key
   has 32,000 dotted parts.
3. Expected: error replies, and every data node still runs.
"""

import resource

from regression.scenario import IS_CONTROL, NO_REPLY, Cluster, Connection, run_main
from regression.support.limit_helpers import get_data_node_pids, list_exited_nodes

SCRIPT = "local function expand() return (string.gsub('a', 'a', expand)) end return expand()"
COMMANDS = [("EVAL", SCRIPT, 1, "key"), ("KEELKV", "ADD-NODE", "data-a2", "a." * 32_000 + "a = 1")]


def main():
    _, hard_limit = resource.getrlimit(resource.RLIMIT_STACK)
    for limit in [8 << 20] if IS_CONTROL else [hard_limit, 1 << 20]:
        resource.setrlimit(resource.RLIMIT_STACK, (limit, hard_limit))
        with Cluster(1, "--workers", 1) as cluster:
            cluster.wait_until_healthy()
            pids = get_data_node_pids(cluster)
            connection = Connection(cluster.get_status()["sites"][2]["client_address"], 15)
            replies = [connection.call(*command) for command in COMMANDS]
            exited_nodes = list_exited_nodes(pids)
            if NO_REPLY in replies or exited_nodes:
                return False, f"limit {limit}: got {str(replies)[:200]}; exited: {exited_nodes}"
    return True, "each command got a reply, and no node exited"


run_main(main)
