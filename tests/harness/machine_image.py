"""Snapshots of a log node's machine, as a hypervisor takes and reverts them."""

import re
import shutil
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.waiting import wait_until


def find_shared_memory_path(pid: int) -> Path:
    """Returns the restart proof of the log node `pid`, or the witness of the data node `pid`."""

    def find_only_path() -> Path | None:
        # A log node maps every other proof for a moment after it has learned its cluster's ID.
        mappings = Path(f"/proc/{pid}/maps").read_text()
        paths = set(re.findall(r"/dev/shm/keelkv-(?:restart-proof|witness)\S+", mappings))
        return Path(paths.pop()) if len(paths) == 1 else None

    return wait_until(find_only_path, f"process {pid} maps exactly one shared memory object")


def restore_shared_memory(path: Path, content: bytes) -> None:
    """Writes in place, because a truncation causes SIGBUS in a node that has `path` mapped."""
    path.touch(mode=0o600)
    with path.open("r+b") as file:
        file.write(content)


class MachineImage:
    """Represents the disk of the running log node `node_name`, and the shared memory that vouches
    for it.
    """

    def __init__(self, cluster: LocalCluster, node_name: str, image_directory: Path) -> None:
        node = cluster.get_node(node_name)
        self._proof_path = find_shared_memory_path(node["pid"])
        self._directory = Path(node["directory"])
        self._image_directory = image_directory
        cluster.pause_nodes(node_name)
        self._proof = self._proof_path.read_bytes()
        shutil.copytree(self._directory, image_directory)
        cluster.resume_nodes(node_name)

    def restore_disk(self) -> None:
        """Uses the image up. The node must be stopped."""
        shutil.rmtree(self._directory)
        shutil.move(self._image_directory, self._directory)

    def restore_disk_and_memory(self) -> None:
        self.restore_disk()
        restore_shared_memory(self._proof_path, self._proof)
