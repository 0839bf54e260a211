"""`cluster finalize-upgrade` must be refused while a node runs 0.4.0.

1. Start 0.4.0, and upgrade every node but data-a1.
2. Run `cluster finalize-upgrade` of the new release with the address of data-a1. The control uses
   that of data-b1.
"""

from harness.paths import RELEASED_KEELKV
from regression.topology.deployment import Deployment
from regression.scenario import EXECUTABLE, IS_CONTROL, run_main


def main():
    with Deployment(1, executable=RELEASED_KEELKV["0.4.0"]) as cluster:
        for name in ("log-a1", "log-b1", "data-b1", "log-c1", "data-c1"):
            cluster.restart_node(name, EXECUTABLE)
        address = cluster.get_address("data-b1" if IS_CONTROL else "data-a1")
        exit_code, output = cluster.run_command("finalize-upgrade", address=address, check=False)
        version = cluster.get_cluster_status()["cluster"]["version"]
        return (
            exit_code != 0 and "data-a1" in output,
            f"expected a refusal, got exit status {exit_code}: {output!r};"
            f" the cluster version is {version}",
        )


run_main(main)
