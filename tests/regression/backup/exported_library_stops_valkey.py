"""An export loads into Valkey.

1. A client sets a key, and loads a library whose top-level code has `local floor = math.floor`.
2. `keelkv export` exits with 0.
3. Valkey must start from the file and have the key, unless FUNCTION LOAD or the export was refused.
The control reads `math.floor` inside the function.
"""

import subprocess
import tempfile

from regression.backup.backup_helpers import call_checked, create_router
from regression.scenario import (
    EXECUTABLE,
    IS_CONTROL,
    Cluster,
    Connection,
    ErrorReply,
    poll_until,
    run_keelkv,
    run_main,
)


ALIAS = "local floor = math.floor"
SOURCE = (
    f"#!lua name=rating\n{'' if IS_CONTROL else ALIAS}\nredis.register_function('round_down',"
    f" function(keys, args) {ALIAS * IS_CONTROL} return floor(args[1]) end)"
)


def main():
    with Cluster(1) as cluster, tempfile.TemporaryDirectory() as output_directory:
        router = create_router(cluster)
        call_checked(router, "SET", "key", "value")
        if isinstance(reply := router.call("FUNCTION", "LOAD", SOURCE), ErrorReply):
            return not IS_CONTROL, f"FUNCTION LOAD was refused: {reply}"
        result = run_keelkv(
            "export", "--address", cluster.address, f"{output_directory}/dump.rdb", check=False
        )
        if result.returncode != 0:
            return not IS_CONTROL, f"the export was refused: {result.stderr.strip()}"
        valkey = subprocess.Popen(
            [
                EXECUTABLE.parent / "tools/bin/valkey-server",
                "--bind",
                "127.0.0.1",
                "--port",
                "6400",
                "--dir",
                output_directory,
                "--save",
                "",
            ],
            stdout=subprocess.PIPE,
            text=True,
        )
        poll_until(
            lambda: valkey.poll() is not None
            or Connection("127.0.0.1:6400").call("PING") == "PONG",
            20,
        )
        value = Connection("127.0.0.1:6400").call("GET", "key") if valkey.poll() is None else None
        valkey.kill()
        causes = [
            line.split("# ")[-1]
            for line in valkey.communicate()[0].splitlines()
            if "Failed" in line
        ]
    return (
        value == "value",
        f"expected Valkey to load the export; got the value {value} and the errors {causes[:1]}",
    )


run_main(main)
