"""During an upgrade from 0.4.0, a revocation must hold on every node once it is acknowledged.

1. Start 0.4.0, and upgrade sites a and b. The control upgrades site c too.
2. Restart nodes until the controller is in an upgraded site. The user "reader" connects to the
   other upgraded site.
3. Isolate that site, and two seconds later delete the user.
4. After the reply, the user's connection must not be able to read.
"""

import time

from harness.paths import RELEASED_KEELKV
from regression.topology.deployment import Deployment
from regression.scenario import EXECUTABLE, IS_CONTROL, Connection, SetupError, run_main


PREVIOUS_EXECUTABLE = RELEASED_KEELKV["0.4.0"]


def get_controller(cluster):
    return cluster.get_cluster_status()["cluster"]["controller"]


def main():
    with Deployment(1, executable=PREVIOUS_EXECUTABLE) as cluster:
        assert (
            Connection(cluster.address).call(
                "ACL", "SETUSER", "reader", "on", ">secret", "~*", "+@all"
            )
            == "OK"
        )
        assert Connection(cluster.address).call("SET", "key", "value") == "OK"
        for name in [
            f"{role}-{site}1"
            for site in ("abc" if IS_CONTROL else "ab")
            for role in ("log", "data")
        ]:
            cluster.restart_node(name, EXECUTABLE)
        if get_controller(cluster) == "data-c1":
            cluster.restart_node("data-c1", EXECUTABLE if IS_CONTROL else PREVIOUS_EXECUTABLE)
        controller = get_controller(cluster)
        if controller == "data-c1":
            raise SetupError("the controller has stayed on data-c1")
        isolated_site = "b" if controller == "data-a1" else "a"
        cluster.run_command("failover", "--shard", 0, "--to", controller)
        reader = Connection(cluster.get_address(f"data-{isolated_site}1"))
        replies = [
            reader.call("AUTH", "reader", "secret"),
            reader.call("READONLY"),
            reader.call("GET", "key"),
        ]
        assert replies == ["OK", "OK", "value"], replies
        cluster.run_local("isolate", isolated_site)
        time.sleep(2)
        start_time = time.monotonic()
        deletion_reply = Connection(cluster.get_address(controller), 30).call(
            "ACL", "DELUSER", "reader"
        )
        duration_s = time.monotonic() - start_time
        if deletion_reply != 1:
            raise SetupError(f"ACL DELUSER got {deletion_reply!r}")
        time.sleep(1)
        reply = reader.call("GET", "key")
        return (
            reply != "value",
            f"ACL DELUSER was acknowledged after {duration_s:.2f} s; 1 s later the deleted user's "
            f"GET got {reply!r}",
        )


run_main(main)
