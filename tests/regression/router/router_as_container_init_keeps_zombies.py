"""`keelkv router -- PROGRAM` can be a container's entry point, and so its process 1.

1. The router is process 1 of a PID namespace (with --control, a shell is, and starts it).
2. Its program starts 50 processes whose parents exit first, as background jobs and timed-out health
   checks do.
3. After they have ended, none may remain as a zombie, because those count toward the container's
   limit of processes.
"""

import subprocess
import sys

from regression.scenario import IS_CONTROL, Cluster, SetupError, run_main
from regression.support.router_support import make_router_command

KNOWN_ISSUE = "router as container init keeps zombies"
IS_SOAK = True
PROGRAM = """
import glob, subprocess, time
def count_zombies():
    count = 0
    for path in glob.glob("/proc/[0-9]*/stat"):
        try:
            count += open(path).read().rpartition(")")[2].split()[0] == "Z"
        except OSError:
            pass
    return count
for _ in range(50):
    subprocess.run("sleep 0.02 &", shell=True, stdout=subprocess.PIPE)
deadline = time.monotonic() + 5
while count_zombies() > 0 and time.monotonic() < deadline:
    time.sleep(0.1)
print(count_zombies())
"""


def main():
    command = [
        "unshare",
        "--pid",
        "--fork",
        "--mount-proc",
        *(["sh", "-c", '"$@"; exit', "sh"] if IS_CONTROL else []),
        *make_router_command("--", sys.executable, "-c", PROGRAM),
    ]
    with Cluster(1, "--workers", 1):
        result = subprocess.run(command, capture_output=True, text=True, timeout=90)
    if result.returncode != 0:
        raise SetupError(
            f"the router exited with status {result.returncode}: {result.stderr[-300:]}"
        )
    return int(result.stdout) == 0, f"expected 0 zombie processes, got {int(result.stdout)}"


run_main(main)
