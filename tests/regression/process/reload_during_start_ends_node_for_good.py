"""SIGHUP kills a node that is still resolving its host name, and Restart=on-failure counts that as
a clean exit.

1. Start a log node whose `host` is a name. The name service takes 2 s, as it can at boot.
2. After a second, send SIGHUP (the trigger), as `systemctl reload` does once a Type=exec unit has
   started.
3. Expected: the node still runs after the lookup.
"""

import signal
import subprocess
import tempfile
import time
from pathlib import Path

from regression.support.error_shim import make_shim_environment
from regression.scenario import EXECUTABLE, IS_CONTROL, SetupError, run_main


def write_configuration(directory):
    text = (
        '[[nodes]]\nname = "data-a1"\nrole = "data"\nsite = "a"\nhost = "127.0.0.1"\npeer_port ='
        " 6800\nclient_port = 7000\n"
    )
    for index, site in enumerate("abc"):
        text += (
            f'[[nodes]]\nname = "log-{site}1"\nrole = "log"\nsite = "{site}"\nhost = "localhost"\n'
            f'peer_port = {6900 + 10 * index}\ndirectory = "log-{site}1"\n'
        )
    (directory / "keelkv.toml").write_text(text)
    return directory / "keelkv.toml"


def main():
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        flag_path = directory / "slow-lookup"
        flag_path.touch()
        node = subprocess.Popen(
            [
                EXECUTABLE,
                "log-node",
                "--config",
                write_configuration(directory),
                "--name",
                "log-a1",
            ],
            env=make_shim_environment(directory, SLOW_LOOKUP_FLAG_PATH=flag_path),
        )
        try:
            time.sleep(1)
            if node.poll() is not None:
                raise SetupError(f"the node exited with status {node.returncode} before the signal")
            if not IS_CONTROL:
                node.send_signal(signal.SIGHUP)
            time.sleep(1)
            flag_path.unlink()
            time.sleep(2)
            return (
                node.poll() is None,
                f"expected a running node; its exit status is {node.poll()} (-1 is SIGHUP)",
            )
        finally:
            node.kill()
            node.wait()


run_main(main)
