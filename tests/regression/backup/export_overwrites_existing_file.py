"""An export does not overwrite an existing file.

1. `keelkv export` of 200,000 keys to dump.rdb starts.
2. While it runs, another program saves dump.rdb, as a Valkey server does when it stops.
3. That file must keep its contents, and the export must fail.
The control saves the file before the export starts.
"""

import subprocess
import tempfile
from pathlib import Path

from regression.backup.backup_helpers import run_pipeline
from regression.scenario import EXECUTABLE, IS_CONTROL, Cluster, SetupError, run_main, wait_until


CONTENTS = b"the only copy of other data"


def main():
    with Cluster(1) as cluster, tempfile.TemporaryDirectory() as output_directory:
        run_pipeline(cluster.address, [("SET", f"key:{index}", index) for index in range(200_000)])
        path = Path(output_directory) / "dump.rdb"
        if IS_CONTROL:
            path.write_bytes(CONTENTS)
        export = subprocess.Popen([EXECUTABLE, "export", "--address", cluster.address, path])
        if not IS_CONTROL:
            wait_until(lambda: any(path.parent.iterdir()), 10, "the export's temporary file")
            if path.exists():
                raise SetupError("the export ended before dump.rdb was saved")
            path.write_bytes(CONTENTS)
        exit_code = export.wait(100)
        is_intact = path.read_bytes() == CONTENTS
    return (
        is_intact and exit_code != 0,
        (
            f"expected a refusal and the existing file; got exit status {exit_code}, "
            f"and the file was {'kept' if is_intact else 'overwritten'}"
        ),
    )


run_main(main)
