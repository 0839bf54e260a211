"""Runs disputed_time_restores_later_write before the upgrade from release 0.3 is finalized."""

import re
import subprocess

from harness.paths import RELEASED_KEELKV
from regression.backup.disputed_time import restore_before_disputed_write
from regression.support.cluster_helpers import SmallCluster
from regression.scenario import run_main


class UnfinalizedCluster(SmallCluster):
    """Release 0.3 creates the cluster, and the current release runs each node that restarts."""

    def run_local(self, verb, *arguments, **options):
        if verb != "up":
            return super().run_local(verb, *arguments, **options)
        command = [RELEASED_KEELKV["0.3.0"], "local", verb, "--directory", self.directory]
        output = subprocess.check_output([*command, *map(str, arguments)], text=True)
        text = self.configuration_path.read_text()
        self.configuration_path.write_text(
            re.sub(r'name = ("(log|data)-.*")', r"\g<0>\nmachine = \1", text)
        )
        return output


def main():
    return restore_before_disputed_write(UnfinalizedCluster)


run_main(main)
