"""`force-recover` succeeds if a shard elects a primary while the command is running.

1. Kill site a, and reboot sites b and c, so that every shard needs a forced recovery.
2. Run `force-recover --accept-data-loss` through a proxy.
3. The proxy delays the first FORCE-RECOVER request until site a has returned and a controller
   exists (the trigger).
4. Expected: the command exits with 0, and the shard takes a write.
"""

import contextlib
import socket
import threading

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    SetupError,
    poll_until,
    run_keelkv,
    run_main,
    wait_until,
)
from regression.support.recovery_helpers import get_address_by_site, try_write

IS_SOAK = True


def copy_stream(source, destination, inspect_bytes):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            inspect_bytes(data)
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def run_proxy(listener, address, inspect_request):
    host, port = address.rsplit(":", 1)
    while True:
        client, server = listener.accept()[0], socket.create_connection((host, int(port)))
        threading.Thread(
            target=copy_stream, args=(client, server, inspect_request), daemon=True
        ).start()
        threading.Thread(target=copy_stream, args=(server, client, len), daemon=True).start()


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        address_by_site = get_address_by_site(cluster)
        cluster.run_local("kill", "--reboot", "a", "b", "c")
        cluster.run_local("start", "b", "c")

        def get_cluster_status():
            return cluster.get_status().get("cluster") or {}

        def find_newest_map_node():
            status = get_cluster_status()
            is_complete = (
                sum(member["health"] != "unreachable" for member in status.get("log_members", []))
                == 2
            )
            return is_complete and status["needs_forced_recovery"] and status.get("newest_map_node")

        node_name = wait_until(find_newest_map_node, 30, "status to advise force-recover")
        has_request = threading.Event()

        def inspect_request(data):
            if b"FORCE-RECOVER" not in data.upper() or has_request.is_set():
                return
            has_request.set()
            if not IS_CONTROL:
                cluster.run_local("start", "a")
                poll_until(lambda: get_cluster_status().get("controller"), 30)

        listener = socket.create_server(("127.0.0.1", 0))
        node_address = cluster.get_nodes(name=node_name)[0]["address"]
        threading.Thread(
            target=run_proxy, args=(listener, node_address, inspect_request), daemon=True
        ).start()
        result = run_keelkv(
            "cluster",
            "force-recover",
            "--accept-data-loss",
            "--address",
            f"127.0.0.1:{listener.getsockname()[1]}",
            check=False,
        )
        if not has_request.is_set():
            raise SetupError(
                f"no FORCE-RECOVER request passed the proxy: {result.stdout} {result.stderr}"
            )
        is_serving = bool(poll_until(lambda: try_write(list(address_by_site.values())), 20))
    return (
        result.returncode == 0 and is_serving,
        (
            f"expected exit code 0 and a write, got {result.returncode} {result.stderr.strip()!r},"
            f" is_serving={is_serving}"
        ),
    )


run_main(main)
