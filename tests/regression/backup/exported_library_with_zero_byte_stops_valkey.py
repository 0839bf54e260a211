"""An export loads into Valkey. Valkey 9.1 compiles a library only up to its first zero byte, and
the export's check does not.

1. Set a key, and load a library with a zero byte in a string literal. The control writes that byte
   as an escape sequence.
2. Run `keelkv export`.
3. Expected: Valkey starts from the file and has the key, unless FUNCTION LOAD or the export was
   refused.
"""

import tempfile

from regression.scenario import (
    IS_CONTROL,
    Cluster,
    ErrorReply,
    Router,
    SetupError,
    run_keelkv,
    run_main,
)
from regression.support.valkey_loader import load_into_valkey

SEPARATOR = "\\0" if IS_CONTROL else "\0"
SOURCE = (
    "#!lua name=names\nredis.register_function('join', function(keys, args) return"
    f" table.concat(args, '{SEPARATOR}') end)"
)


def main():
    with Cluster(1, "--workers", 1) as cluster, tempfile.TemporaryDirectory() as output_directory:
        router = Router([cluster.address])
        if (reply := router.call("SET", "key", "value")) != "OK":
            raise SetupError(f"SET got {reply!r}")
        if isinstance(reply := router.call("FUNCTION", "LOAD", SOURCE), ErrorReply):
            return not IS_CONTROL, f"FUNCTION LOAD was refused: {reply}"
        result = run_keelkv(
            "export", "--address", cluster.address, f"{output_directory}/dump.rdb", check=False
        )
        if result.returncode != 0:
            return not IS_CONTROL, f"the export was refused: {result.stderr.strip()}"
        with load_into_valkey(output_directory) as valkey:
            outcome = valkey.call("GET", "key") if valkey else "an exit of the server"
    return (
        outcome == "value",
        f"expected Valkey to load the export and return 'value'; got {outcome!r}",
    )


run_main(main)
