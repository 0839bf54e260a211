"""Runs ioredis with default settings in a process whose event loop is busy while a reply arrives.
"""

import subprocess

from harness.paths import REPOSITORY_ROOT
from regression.scenario import SetupError

PROGRAM = """
const fs = require("fs");
const client = new (require("ioredis"))(Number(process.argv[1]), "127.0.0.1");
client.on("error", () => {});
const waitForLine = () => fs.readSync(0, Buffer.alloc(1));
client.ping().then(async () => {
  fs.writeSync(1, "connected\\n");
  waitForLine();
  const increment = client.incr("counter");
  waitForLine();
  for (let index = 0; index < 3; index++) {
    client.get("other").catch(() => {});
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10);
  }
  fs.writeSync(1, `${await increment.catch((error) => error.message)}\\n`);
  process.exit(0);
});
"""


class BusyClient:
    def __init__(self, address):
        self.process = subprocess.Popen(
            ["node", "-e", PROGRAM, address.rsplit(":", 1)[1]],
            text=True,
            cwd=REPOSITORY_ROOT / "tests/clients",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        if self.process.stdout.readline() != "connected\n":
            raise SetupError("ioredis did not connect")

    def start_increment(self):
        """Calls incr("counter") once. The process then reads nothing until finish_increment()."""
        self.process.stdin.write("\n")
        self.process.stdin.flush()

    def finish_increment(self):
        """Sends three reads, lets the event loop run, and returns the result of the increment."""
        return self.process.communicate("\n", timeout=60)[0].strip()


def has_closed_connection(address):
    """Returns whether a client of `address` has received the server's FIN, and has not closed its
    own side.
    """
    port_suffix = f":{int(address.rsplit(':', 1)[1]):04X}"
    with open("/proc/net/tcp") as table:
        return any(
            fields[2].endswith(port_suffix) and fields[3] == "08"
            for fields in map(str.split, table)
        )
