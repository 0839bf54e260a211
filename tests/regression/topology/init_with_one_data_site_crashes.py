"""A cluster needs "at least one data node in all", and `init` creates its shards.

1. Start three log nodes, and a data node in site a only. The control also has one in site b.
2. Run `cluster init --shards 2`, write a key, reshard to 3 shards and read the key.
A node that refuses the file, or an `init` that refuses it with a message, also counts as right.
"""

import subprocess
import tempfile
from pathlib import Path

from regression.topology.deployment import format_toml
from regression.scenario import EXECUTABLE, IS_CONTROL, Router, poll_until, run_keelkv, run_main


ADDRESS = "127.0.0.1:7000"


def main():
    nodes = [
        {
            "name": f"log-{site}1",
            "role": "log",
            "site": site,
            "host": "127.0.0.1",
            "peer_port": 6900 + 2 * index,
            "directory": f"log-{site}1",
        }
        for index, site in enumerate("abc")
    ]
    nodes += [
        {
            "name": f"data-{site}1",
            "role": "data",
            "site": site,
            "host": "127.0.0.1",
            "peer_port": 6910 + index,
            "client_port": 7000 + 600 * index,
            "workers": 1,
        }
        for index, site in enumerate("ab" if IS_CONTROL else "a")
    ]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "keelkv.toml"
        path.write_text(format_toml({"log": {"journal_size": "16MiB"}, "nodes": nodes}))
        processes = {
            node["name"]: subprocess.Popen(
                [EXECUTABLE, f"{node['role']}-node", "--config", path, "--name", node["name"]]
            )
            for node in nodes
        }
        try:
            data_node = processes["data-a1"]
            poll_until(
                lambda: data_node.poll() is not None
                or run_keelkv("cluster", "status", "--address", ADDRESS, check=False).stdout.count(
                    " up "
                )
                == len(nodes),
                20,
            )
            if data_node.poll() == 1:
                return True, "the data node refuses the configuration"
            for verb, shard_count in (("init", 2), ("reshard", 3)):
                result = run_keelkv(
                    "cluster",
                    verb,
                    "--address",
                    ADDRESS,
                    "--shards",
                    shard_count,
                    "--timeout",
                    30,
                    check=False,
                )
                if poll_until(lambda: data_node.poll() is not None, 1):
                    return (
                        False,
                        (
                            f"expected `{verb}` to succeed or be refused; data-a1 exited with"
                            f" status {data_node.returncode}"
                        ),
                    )
                if result.returncode:
                    is_refusal = (
                        verb == "init" and "site" in result.stderr and "port" not in result.stderr
                    )
                    return is_refusal, f"`{verb}` failed: {result.stderr.strip()[:200]}"
                count = Router([ADDRESS]).call("INCR", "counter")
            return count == 2, f"expected the counter 2 after init and reshard, got {count}"
        finally:
            for process in processes.values():
                process.kill()
                process.wait()


run_main(main)
