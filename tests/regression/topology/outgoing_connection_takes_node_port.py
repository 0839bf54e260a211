"""No outgoing connection of KeelKV keeps a node from listening on its source port.

1. `cluster status` and `backup status` each connect to a server that does not answer.
2. A socket with a node's options must be able to listen on each connection's source port. In the
   control, it uses any free port.
"""

import os
import socket
import subprocess

from regression.scenario import EXECUTABLE, IS_CONTROL, run_main

HOST, PORT = "127.0.0.1", 7000
COMMANDS = (
    f"cluster status --address {HOST}:{PORT}",
    f"backup status --archive s3://bucket/prefix --s3-endpoint http://{HOST}:{PORT}",
)
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}


def is_source_port_usable(command):
    with socket.create_server((HOST, PORT)) as server:
        server.settimeout(30)
        process = subprocess.Popen([EXECUTABLE, *command.split()], env=os.environ | CREDENTIALS)
        try:
            connection, source_address = server.accept()
            with connection:
                try:
                    socket.create_server((HOST, 0) if IS_CONTROL else source_address).close()
                except OSError:
                    return False
                return True
        finally:
            process.kill()
            process.wait()


def main():
    commands = [command for command in COMMANDS if not is_source_port_usable(command)]
    return not commands, f"expected no command to block its source port; got {commands}"


run_main(main)
