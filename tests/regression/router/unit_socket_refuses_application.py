"""An application can use the Unix socket of the router's systemd unit.

1. A router listens in a directory with the unit's RuntimeDirectoryMode=, and has the unit's UMask=.
2. An application connects as another user in the router's group (with --control, as the router's
   user).
3. It must get PONG. Linux requires write permission on the socket's file.
"""

import os
import re
import subprocess
import sys
import tempfile

from harness.paths import REPOSITORY_ROOT
from regression.scenario import EXECUTABLE, IS_CONTROL, Cluster, run_main, wait_until
from regression.support.router_support import STANDALONE_ENDPOINTS, run_process

KNOWN_ISSUE = "unit socket refuses application"
IS_SOAK = True
APPLICATION = """
import os, socket, sys
os.setuid(int(sys.argv[2]))
try:
    with socket.socket(socket.AF_UNIX) as client:
        client.connect(sys.argv[1])
        client.sendall(b"PING\\r\\n")
        print(client.recv(100).decode().strip())
except OSError as error:
    print(error)
"""


def read_unit_mode(name, default_mode):
    unit = (REPOSITORY_ROOT / "deploy/systemd/keelkv-router.service").read_text()
    match = re.search(rf"^{name}=([0-7]+)$", unit, re.MULTILINE)
    return int(match[1], 8) if match else default_mode


def main():
    with Cluster(1, "--workers", 1), tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, read_unit_mode("RuntimeDirectoryMode", 0o755))
        path = f"{directory}/router.sock"
        command = [EXECUTABLE, "router", "--address", STANDALONE_ENDPOINTS[0], "--listen", path]
        with run_process(
            command, umask=read_unit_mode("UMask", 0o022), stderr=subprocess.PIPE, text=True
        ) as router:
            wait_until(
                lambda: "listening on" in router.stderr.readline(), 30, "the router's socket"
            )
            user_id = os.getuid() if IS_CONTROL else 65534
            reply = subprocess.run(
                [sys.executable, "-c", APPLICATION, path, str(user_id)],
                capture_output=True,
                text=True,
                timeout=30,
                check=True,
            ).stdout.strip()
            mode = os.stat(path).st_mode & 0o777
    return reply == "+PONG", f"expected +PONG, got {reply!r} from a socket with mode {mode:o}"


run_main(main)
