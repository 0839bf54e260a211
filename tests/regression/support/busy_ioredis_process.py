"""An ioredis client with default settings, whose event loop is busy while a reply is in its socket.
"""

import json
import subprocess

from harness.paths import REPOSITORY_ROOT
from regression.support.router_support import read_line, run_process

# It appends "first", blocks until standard input has a line, and then appends two further elements.
PROGRAM = """
const fs = require('fs');
const Redis = require(process.argv[1]);
const client = new Redis(Number(process.argv[2]), '127.0.0.1');
client.on('error', () => {});
client.once('ready', async () => {
  const calls = [client.rpush('results', 'first')];
  fs.writeSync(1, 'sent\\n');
  fs.readSync(0, Buffer.alloc(1));
  calls.push(client.rpush('results', 'second'), client.rpush('results', 'third'));
  const outcomes = await Promise.allSettled(calls);
  fs.writeSync(1, JSON.stringify(outcomes.map(outcome => outcome.status)) + '\\n');
  process.exit(0);
});
"""


def start_client(address):
    module_path = REPOSITORY_ROOT / "tests/clients/node_modules/ioredis"
    return run_process(
        ["node", "-e", PROGRAM, str(module_path), address.rpartition(":")[2]],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )


def resume_client(process):
    """Returns the status of each of the three calls."""
    process.stdin.write("\n")
    process.stdin.flush()
    return json.loads(read_line(process, "["))
