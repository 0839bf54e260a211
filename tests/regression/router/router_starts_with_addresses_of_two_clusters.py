"""A router whose addresses name two clusters stops, unless it takes over from a running one.

1. A router starts with the endpoints of two clusters. It must exit with an error that names both.
2. Another router serves the first cluster. Its successor has the other cluster's endpoint first.
3. The successor must take over, and serve the first cluster.
The control gives both routers only the first cluster's endpoints.
"""

import subprocess

from regression.scenario import EXECUTABLE, IS_CONTROL, Cluster, Connection, poll_until, run_main
from regression.support.router_helpers import RouterProcess, call_checked, get_endpoint

OPTIONS = ("--workers", "1", "--set", "log.journal_size=16MiB")


def find_start_error(endpoints):
    """Returns the output of a router that fails, and None if it keeps running."""
    command = [EXECUTABLE, "router", "--listen", "127.0.0.1:6380", "--address", *endpoints]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as router:
        poll_until(lambda: router.poll() is not None, 2 if IS_CONTROL else 30)
        router.kill()
        output = router.communicate()[1]
    return output if router.returncode > 0 else None


def main():
    with Cluster(1, *OPTIONS) as cluster, Cluster(1, *OPTIONS, base_port=9000) as other_cluster:
        endpoint = get_endpoint(cluster, "data-a1")
        first_endpoint = get_endpoint(cluster if IS_CONTROL else other_cluster, "data-b1")
        call_checked(Connection(endpoint, 30), "SET", "gold", "100")
        error = find_start_error([first_endpoint, endpoint])
        with RouterProcess([endpoint]) as old_router:
            with RouterProcess([first_endpoint, endpoint], metrics_port=9380) as new_router:
                old_router.process.wait(30)
                value = call_checked(Connection(new_router.address, 30), "GET", "gold")
    has_stopped = error is not None and "names two clusters" in error
    return (
        has_stopped != IS_CONTROL and value == "100",
        f"expected an error at the first start, and '100' after the takeover; got {error!r} and"
        f" {value!r}",
    )


run_main(main)
