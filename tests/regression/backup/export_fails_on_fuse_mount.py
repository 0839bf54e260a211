"""`keelkv export` writes to a file system that has neither RENAME_NOREPLACE nor hard links.

1. A preloaded library returns the errors of an `rclone mount`. In the control, it does not.
2. The export of one key must leave only its file, which must pass `keelkv import --check`.
"""

import os
import tempfile

from regression.backup.backup_helpers import call_checked, create_router
from regression.scenario import IS_CONTROL, Cluster, run_keelkv, run_main
from regression.support.error_shim import make_shim_environment


def main():
    with Cluster(1) as cluster, tempfile.TemporaryDirectory() as output_directory:
        call_checked(create_router(cluster), "SET", "key", "value")
        variables = {} if IS_CONTROL else {"IS_FUSE_MOUNT": 1}
        environment = make_shim_environment(cluster.directory, **variables)
        path = f"{output_directory}/dump.rdb"
        export = run_keelkv(
            "export", "--address", cluster.address, path, check=False, env=environment
        )
        check = run_keelkv("import", "--check", path, check=False)
        actual = (export.returncode, check.returncode, os.listdir(output_directory))
    return actual == (0, 0, ["dump.rdb"]), f"expected a valid file; got {actual}: {export.stderr}"


run_main(main)
