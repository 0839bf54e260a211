"""A connection to a stopped node is refused, also if that node's port is an ephemeral one.

1. In the script's own network namespace, make the stopped node's port the only ephemeral port, so
   that the kernel connects a socket to itself. The control uses the next port.
2. `cluster status` must report a refused connection, and not take its request for the reply.
"""

import os
from pathlib import Path

from regression.scenario import IS_CONTROL, SetupError, run_keelkv, run_main

PORT = 40000


def main():
    if os.getpid() > 100:
        raise SetupError("expected a private namespace; run this script through pytest")
    ephemeral_port = PORT + 2 if IS_CONTROL else PORT
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(f"{ephemeral_port} {ephemeral_port}")
    error = run_keelkv("cluster", "status", "--address", f"127.0.0.1:{PORT}", check=False).stderr
    return "refused" in error, f"expected a refused connection, got {error.strip()!r}"


run_main(main)
