"""A log node that starts on a disk of an earlier cluster, which only release 0.3.0 has used."""

import subprocess

from harness.paths import RELEASED_KEELKV
from regression.log.log_faults import DATA_NODES, LogCluster, MachineImage
from regression.scenario import IS_CONTROL


class UpgradedCluster(LogCluster):
    """Starts its nodes with release 0.3.0 until `is_upgraded` is set."""

    is_upgraded = False

    def run_local(self, verb, *arguments, **options):
        if self.is_upgraded or verb not in ("up", "start"):
            return super().run_local(verb, *arguments, **options)
        command = [RELEASED_KEELKV["0.3.0"], "local", verb, "--directory", self.directory]
        return subprocess.check_output([*command, *map(str, arguments)], text=True, timeout=120)


def create_second_cluster(cluster, is_finalized):
    """Returns an image of log-a1 in the first cluster, and the keys of the second."""
    for _ in range(5):
        cluster.restart_data_nodes()
    cluster.write_keys("earlier", 200)
    cluster.wait_until_replicated()
    image = MachineImage(cluster, "log-a1")
    cluster.is_upgraded = is_finalized
    cluster.create_again()
    keys = cluster.write_keys("new", 100)
    cluster.wait_until_replicated()
    cluster.is_upgraded = True
    return image, keys


def check_disk_of_previous_release(is_finalized):
    """Returns the result for `run_main`. Unless `is_finalized`, 0.3.0 creates both clusters."""
    with UpgradedCluster() as cluster:
        image, keys = create_second_cluster(cluster, is_finalized)
        cluster.run_local("kill", *DATA_NODES)
        cluster.run_local("kill", "log-b1", "log-c1")
        cluster.run_local("kill", "--reboot", "log-a1")
        if not IS_CONTROL:
            image.restore_disk()
        cluster.run_local("start", "log-a1", *DATA_NODES, check=False)
        cluster.run_local("start", "log-b1", "log-c1")
        missing_count = cluster.count_missing_keys(keys, deadline_s=6)
        if not isinstance(missing_count, int):
            cluster.print_output("log-a1", line_count=2)
            cluster.run_local("kill", "--reboot", "log-a1", check=False)
            cluster.run_local("wipe", "log-a1")
            cluster.run_local("start", "log-a1")
            missing_count = cluster.count_missing_keys(keys)
        return (
            missing_count == 0,
            f"expected 0 of 100 acknowledged keys missing, got {missing_count!r}",
        )
