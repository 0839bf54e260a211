"""Helpers for the scripts about reverted log machines and forced recoveries."""

import shutil
from pathlib import Path

from harness.machine_image import find_shared_memory_path, restore_shared_memory
from regression.scenario import Router, SetupError, wait_until


class MachineImage:
    """Holds the directory and the shared memory of the running log node `node_name`."""

    def __init__(self, cluster, node_name):
        self.proof_path = find_shared_memory_path(cluster.get_nodes(name=node_name)[0]["pid"])
        self.directory = Path(cluster.directory, node_name)
        self.image_directory = Path(cluster.directory, f"{node_name}-image")
        cluster.run_local("pause", node_name)
        self.proof_bytes = self.proof_path.read_bytes()
        shutil.copytree(self.directory, self.image_directory)
        cluster.run_local("resume", node_name)

    def restore_machine(self):
        shutil.rmtree(self.directory)
        self.image_directory.rename(self.directory)
        restore_shared_memory(self.proof_path, self.proof_bytes)


def get_address_by_site(cluster):
    return {node["site"]: node["address"] for node in cluster.get_nodes(role="data")}


def write_value(router, value):
    if (reply := router.call("SET", "key", value, deadline_s=40)) != "OK":
        raise SetupError(f"SET key {value} got {reply!r}")


def try_write(addresses):
    return Router(addresses, timeout_s=3).call("SET", "probe", "value", deadline_s=1) == "OK"


def list_logs(status):
    """Returns the statuses of the system shard and of the other shards."""
    return [status.get("cluster") or {}, *status["shards"]]


def has_all_primaries(status):
    return bool(status["shards"]) and all(
        log.get("controller") or log.get("primary") for log in list_logs(status)
    )


def wait_for_member_health(cluster, node_name, healths):
    def has_health():
        status = cluster.get_status()
        members = [member for log in list_logs(status) for member in log.get("log_members", [])]
        return has_all_primaries(status) and all(
            member["health"] in healths for member in members if member["node"] == node_name
        )

    wait_until(has_health, 60, f"the health of {node_name} to be in {healths}")
