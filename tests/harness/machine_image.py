"""Snapshots of a log node's machine, as a hypervisor takes and reverts them."""

import re
import shutil
from pathlib import Path

from harness.local_cluster import LocalCluster


class MachineImage:
    """Represents the disk of the running log node `node_name`, and the shared memory that vouches
    for it.
    """

    def __init__(self, cluster: LocalCluster, node_name: str, image_directory: Path) -> None:
        node = cluster.get_node(node_name)
        mappings = Path(f"/proc/{node['pid']}/maps").read_text()
        self._proof_path = Path(re.findall(r"/dev/shm/keelkv-restart-proof\S+", mappings)[0])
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
        self._proof_path.write_bytes(self._proof)
