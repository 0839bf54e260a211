"""On SIGHUP with a passphrase-protected key file, OpenSSL prompts for the passphrase, and the log
node hangs.

1. Run log-b1 with an open standard input, as in a terminal or under `docker run -i`. Peers use TLS.
2. Replace its key file with an encrypted copy (the trigger), and send SIGHUP.
3. Expected: it logs the cause and keeps the old files, so the cluster is healthy 6 s later.
"""

import signal
import subprocess
import tempfile
import time
from pathlib import Path

from regression.scenario import EXECUTABLE, IS_CONTROL, Cluster, run_main, wait_until
from regression.support.tls_files import create_tls_options, run_openssl


def main():
    with tempfile.TemporaryDirectory() as directory, Cluster(
        1, "--workers", 1, *create_tls_options(directory, ["peer_tls"])
    ) as cluster:

        def get_problems():
            result = subprocess.run(
                [EXECUTABLE, "cluster", "status", "--check", "--address", cluster.address],
                capture_output=True,
                text=True,
            )
            return (
                [line.strip() for line in result.stdout.splitlines() if "log-b1" in line]
                if result.returncode
                else []
            )

        cluster.run_local("kill", "log-b1")
        command = [
            EXECUTABLE,
            "log-node",
            "--config",
            Path(cluster.directory) / "keelkv.toml",
            "--name",
            "log-b1",
        ]
        node = subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True)
        try:
            time.sleep(3)
            wait_until(lambda: not get_problems(), 30, "a healthy cluster")
            if not IS_CONTROL:
                run_openssl(
                    directory,
                    "pkey",
                    "-in",
                    "node.key",
                    "-aes256",
                    "-passout",
                    "pass:example",
                    "-out",
                    "new.key",
                )
                (Path(directory) / "new.key").replace(Path(directory) / "node.key")
            node.send_signal(signal.SIGHUP)
            time.sleep(6)
            problems = get_problems()
            return (
                not problems,
                (
                    f"expected no problem, got {problems[-1:]}; the exit status of log-b1 is"
                    f" {node.poll()}"
                ),
            )
        finally:
            node.kill()


run_main(main)
