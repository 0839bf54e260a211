"""`keelkv router ... -- PROGRAM ARGUMENTS...` starts the program with those arguments.

1. The router runs a program that prints its arguments. Some of them begin with "[" and end with
   "]".
2. It runs the program again, with --address as the last option before "--", and an option of the
   program behind it.
With --control, no argument has brackets, and --listen is the last option.
"""

import json
import subprocess
import sys
from pathlib import Path

from regression.scenario import EXECUTABLE, IS_CONTROL, Cluster, run_main
from regression.support.router_support import ROUTER_ADDRESS, STANDALONE_ENDPOINTS

KNOWN_ISSUE = "router changes program arguments"
IS_SOAK = True


def get_program_arguments(router_options, program_path, arguments):
    result = subprocess.run(
        [EXECUTABLE, "router", *router_options, "--", sys.executable, program_path, *arguments],
        capture_output=True,
        text=True,
        timeout=60,
    )
    return json.loads(result.stdout) if result.returncode == 0 else f"status {result.returncode}"


def main():
    address_option, listen_option = ["--address", STANDALONE_ENDPOINTS[0]], [
        "--listen",
        ROUTER_ADDRESS,
    ]
    cases = [
        (
            address_option + listen_option,
            ["1,2", "::1"] if IS_CONTROL else ["[1,2]", "[::1]", "[]"],
        ),
        (
            address_option + listen_option if IS_CONTROL else listen_option + address_option,
            ["--max-memory", "1GiB"],
        ),
    ]
    with Cluster(1, "--workers", 1) as cluster:
        program_path = Path(cluster.directory, "print_arguments.py")
        program_path.write_text("import json, sys\nprint(json.dumps(sys.argv[1:]))\n")
        actual = [
            get_program_arguments(options, program_path, arguments) for options, arguments in cases
        ]
    expected = [arguments for _, arguments in cases]
    return actual == expected, f"expected the arguments {expected}, got {actual}"


run_main(main)
