"""A cluster that the previous release creates."""

import subprocess

from harness.paths import RELEASED_KEELKV
from regression.log.log_faults import LogCluster


class UpgradedCluster(LogCluster):
    """Starts its nodes with release 0.4.0 until `is_upgraded` is set."""

    is_upgraded = False

    def run_local(self, verb, *arguments, **options):
        if self.is_upgraded or verb not in ("up", "start"):
            return super().run_local(verb, *arguments, **options)
        command = [RELEASED_KEELKV["0.4.0"], "local", verb, "--directory", self.directory]
        return subprocess.check_output([*command, *map(str, arguments)], text=True, timeout=120)
