"""`keelkv cluster` takes its credentials from `--user` and `--password-file`.

1. Create the user `monitor` of security.md, with its own password file.
2. Export KEELKV_PASSWORD_FILE with the password of `default`, as the installation steps do.
3. Run `keelkv cluster status --user monitor --password-file MONITOR_FILE`.
The control does not export the variable.
"""

import os
import tempfile
from pathlib import Path

from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, run_keelkv, run_main


def main():
    with Cluster(1) as cluster, tempfile.TemporaryDirectory() as directory:
        default_file, monitor_file = Path(directory, "password"), Path(
            directory, "monitor-password"
        )
        default_file.write_text("password-of-default\n")
        monitor_file.write_text("password-of-monitor\n")
        connection = Connection(cluster.address, 30)
        reply = connection.call(
            "ACL", "SETUSER", "monitor", "on", ">password-of-monitor", "+keelkv|status"
        )
        if reply != "OK":
            raise SetupError(f"ACL SETUSER returned {reply!r}")
        environment = {
            name: value for name, value in os.environ.items() if not name.startswith("KEELKV_")
        }
        if not IS_CONTROL:
            environment["KEELKV_PASSWORD_FILE"] = str(default_file)
        result = run_keelkv(
            "cluster",
            "status",
            "--address",
            cluster.address,
            "--user",
            "monitor",
            "--password-file",
            monitor_file,
            check=False,
            env=environment,
        )
    return (
        result.returncode == 0,
        (
            "expected exit status 0 with the password of --password-file, "
            f"got {result.returncode}: {result.stderr.strip()!r}"
        ),
    )


run_main(main)
