"""A node warns of its ports in the ephemeral range, and the units' first command reserves them.

1. In this script's network namespace, make all ports from 7000 on ephemeral (not in the control),
   reserve an unrelated one, and start a cluster. Expected: each node warns.
2. Run the ExecStartPre commands of the units. Expected: the unrelated port stays reserved, and a
   restarted node does not warn.
"""

import re
from pathlib import Path

from harness import REPOSITORY_ROOT
from regression.scenario import IS_CONTROL, Cluster, run_keelkv, run_main

SETTINGS_DIRECTORY = Path("/proc/sys/net/ipv4")


def main():
    reserved_path = SETTINGS_DIRECTORY / "ip_local_reserved_ports"
    reserved_path.write_text("5432")
    if not IS_CONTROL:
        (SETTINGS_DIRECTORY / "ip_local_port_range").write_text("7000 60999")
    with Cluster(1, "--workers", 1) as cluster:
        directory, warning_counts = Path(cluster.directory), []
        for role in ("data", "log"):
            name, output_path = f"{role}-c1", directory / "output" / f"{role}-c1.log"
            first_count = output_path.read_text().count("ephemeral range")
            unit = (REPOSITORY_ROOT / "deploy/systemd" / f"keelkv-{role}@.service").read_text()
            command = re.search(r"ExecStartPre=-\+/usr/bin/keelkv (.*)", unit)[1]
            command = command.replace("/etc/keelkv", str(directory)).replace("%i", name)
            run_keelkv(*command.split())
            output_path.write_text("")
            cluster.run_local("kill", name)
            cluster.run_local("start", name)
            warning_counts += [first_count, output_path.read_text().count("ephemeral range")]
    reserved = reserved_path.read_text()
    return warning_counts == [0 if IS_CONTROL else 1, 0] * 2 and reserved.startswith("5432,"), (
        f"warnings before and after the reservation: {warning_counts}; reserved: {reserved}"
    )


run_main(main)
