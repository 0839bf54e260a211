"""Deletes a user after `add-node`, while two data nodes are cut off."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

from regression.support.cluster_helpers import call_checked
from regression.scenario import (
    EXECUTABLE,
    IS_CONTROL,
    Connection,
    ErrorReply,
    run_keelkv,
    wait_until,
    wait_until_nodes_are_reachable,
)


NODE_NAMES = ["log-a1", "log-b1", "log-c1", "data-a1", "data-b1", "data-c1"]
INNER_NODE_NAMES = ["data-a1", "data-b1"]
# Nodes use the first subnet. Clients use the second, which is never cut.
OUTER_HOST, INNER_HOST, INNER_CLIENT_HOST = "10.9.0.1", "10.9.0.2", "10.9.1.2"


def get_client_port(node_name):
    return 7000 + 200 * [*NODE_NAMES, "data-a2"].index(node_name)


def write_configuration(path, node_names):
    lines = [
        "[cluster]",
        "pin_threads = false",
        "[security]",
        "allow_unauthenticated = true",
        "[log]",
        'journal_size = "4MiB"',
        'lease_duration = "1s"',
    ]
    for name in node_names:
        role, port = name.split("-")[0], get_client_port(name)
        node = {
            "name": name,
            "role": role,
            "site": name[-2],
            "machine": name,
            "peer_port": port + 190,
            "host": INNER_HOST if name in INNER_NODE_NAMES else OUTER_HOST,
            "bind_host": "0.0.0.0",
        }
        node |= (
            {"directory": name}
            if role == "log"
            else {"client_port": port, "client_port_count": 100, "workers": 1}
        )
        lines += ["[[nodes]]", *(f"{key} = {json.dumps(value)}" for key, value in node.items())]
    path.write_text("\n".join(lines) + "\n")


def run_with_added_node(*added_names):
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as processes:

        def start_process(*arguments):
            process = subprocess.Popen(
                [str(argument) for argument in arguments], stderr=subprocess.DEVNULL
            )
            processes.callback(process.wait)
            processes.callback(process.kill)
            return process

        def start_node(name):
            prefix = inner_prefix if name in INNER_NODE_NAMES else []
            return start_process(
                *prefix,
                EXECUTABLE,
                name.split("-")[0] + "-node",
                "--config",
                configuration_path,
                "--name",
                name,
            )

        def run_ip(prefix, *commands):
            subprocess.run(
                [*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True
            )

        holder_pid = start_process("unshare", "--net", "sleep", 600).pid
        wait_until(
            lambda: os.readlink(f"/proc/{holder_pid}/ns/net") != os.readlink("/proc/self/ns/net"),
            5,
            "the namespace",
        )
        inner_prefix = ["nsenter", f"--net=/proc/{holder_pid}/ns/net"]
        run_ip(
            [],
            f"link add outer type veth peer name inner netns {holder_pid}",
            f"address add {OUTER_HOST}/24 dev outer",
            "address add 10.9.1.1/24 dev outer",
            "link set outer up",
        )
        run_ip(
            inner_prefix,
            f"address add {INNER_HOST}/24 dev inner",
            f"address add {INNER_CLIENT_HOST}/24 dev inner",
            "link set inner up",
            "link set lo up",
        )

        configuration_path, address = (
            Path(directory) / "keelkv.toml",
            f"{OUTER_HOST}:{get_client_port('data-c1')}",
        )
        write_configuration(configuration_path, NODE_NAMES)
        process_by_name = {name: start_node(name) for name in NODE_NAMES}
        former_processes = [process_by_name[name] for name in INNER_NODE_NAMES]
        wait_until_nodes_are_reachable(address)
        run_keelkv("cluster", "init", "--address", address, "--shards", 1)
        wait_until(
            lambda: not run_keelkv(
                "cluster", "status", "--address", address, "--check", check=False
            ).returncode,
            30,
            "a healthy cluster",
        )
        administrator = Connection(f"{OUTER_HOST}:{get_client_port('data-c1') + 25}", 40)
        call_checked(administrator, "ACL", "SETUSER", "game", "on", ">revoked", "~*", "+@all")
        call_checked(administrator, "SET", "key", "value")
        time.sleep(2)

        run_ip(inner_prefix, f"route add blackhole {OUTER_HOST}/32")
        time.sleep(5)
        for added_name in () if IS_CONTROL else added_names:
            if added_name in INNER_NODE_NAMES:
                INNER_NODE_NAMES.remove(added_name)
            write_configuration(configuration_path, dict.fromkeys([*NODE_NAMES, added_name]))
            start_node(added_name)
            result = run_keelkv(
                "cluster",
                "add-node",
                "--address",
                address,
                "--config",
                configuration_path,
                "--name",
                added_name,
                "--timeout",
                10,
                check=False,
            )
            print(f"add-node exited with {result.returncode}: {result.stdout}{result.stderr}")
            time.sleep(5)
        if isinstance(reply := administrator.call("ACL", "DELUSER", "game"), ErrorReply):
            if "data-b1" in INNER_NODE_NAMES:
                return True, f"ACL DELUSER was not acknowledged: {reply}"
            for process in former_processes:
                process.kill()
            status = run_keelkv("cluster", "status", "--address", address).stdout
            run_keelkv("cluster", "confirm-stopped", "--address", address)
            reply = administrator.call("ACL", "SETUSER", "other")
            return (
                "confirm-stopped" in status and reply == "OK",
                f"expected advice to confirm, and then OK; got {reply!r} after {status!r}",
            )
        time.sleep(12)
        connection = Connection(f"{INNER_CLIENT_HOST}:{get_client_port('data-b1')}", 20)
        replies = [
            connection.call(*request)
            for request in (("AUTH", "game", "revoked"), ("READONLY",), ("GET", "key"))
        ]
    return (
        replies[0] != "OK",
        (
            f"expected a refusal 12 s after ACL DELUSER returned {reply}; AUTH got"
            f" {replies[0][:40]!r}, and GET got {str(replies[2])[:40]!r}"
        ),
    )
