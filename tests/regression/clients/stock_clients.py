"""Runs stock clients and the example backend from the checkout that EXECUTABLE was built in."""

import json
import subprocess
import threading

from regression.scenario import EXECUTABLE, SetupError, poll_until, wait_until

PROJECT_DIRECTORY = EXECUTABLE.parent.parent
CLIENT_PYTHON = EXECUTABLE.parent / "tools" / "bin" / "python"
CLIENTS_DIRECTORY = PROJECT_DIRECTORY / "tests" / "clients"
BACKEND_PROLOGUE = """
import json, sys
sys.path.insert(0, sys.argv[1])
from backend import GameBackend, Match, Trade
from redis import Redis
backend = GameBackend(Redis.from_url("redis://" + sys.argv[2], decode_responses=True))
is_control = sys.argv[3] == "True"
"""
CONSUMER_PROGRAM = """
import {GlideClusterClient, Logger} from '@valkey/valkey-glide';
const addresses = [{host: '127.0.0.1', port: Number(process.argv[1].split(':')[1])}];
Logger.init('off');
const client = await GlideClusterClient.createClient(
    {addresses, requestTimeout: 20000, advancedConfiguration: {connectionTimeout: 20000}});
await client.get('jobs');
console.log('ready');
const reply = await client.blpop(['jobs'], 3).catch(() => null);
console.log(JSON.stringify(reply ? [reply[1]] : []));
process.stdin.on('end', () => process.exit()).resume();
"""


def run_backend_program(cluster, program, is_control):
    """Runs `program` with `backend` and `is_control` defined, and returns the JSON value that it
    prints last.
    """
    address = cluster.get_status()["sites"][0]["standalone_endpoints"][0]
    result = subprocess.run(
        [
            CLIENT_PYTHON,
            "-B",
            "-c",
            BACKEND_PROLOGUE + program,
            PROJECT_DIRECTORY / "examples" / "game_backend",
            address,
            str(is_control),
        ],
        capture_output=True,
        text=True,
        timeout=120,
    )
    if result.returncode:
        raise SetupError(f"the backend program failed: {result.stderr.strip()[-500:]}")
    return json.loads(result.stdout.splitlines()[-1])


class BlockingConsumer:
    """A GLIDE client that sends `BLPOP jobs 3` once, and then keeps its connections open."""

    def __init__(self, address):
        self.process = subprocess.Popen(
            ["node", "--input-type=module", "--eval", CONSUMER_PROGRAM, address],
            cwd=CLIENTS_DIRECTORY,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def __enter__(self):
        if not self.process.stdout.readline():
            raise SetupError("the consumer exited before it had connected")
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def wait_for_elements(self):
        """Returns the popped elements, which are none after a null reply or an error."""
        return json.loads(self.process.stdout.readline())


class CounterClient:
    """A counter client of tests/clients with default settings. It increments each key in a loop."""

    def __init__(self, client_name, addresses, keys):
        command = (
            [CLIENT_PYTHON, "-B", CLIENTS_DIRECTORY / "counter_client.py"]
            if client_name == "redis-py"
            else ["node", CLIENTS_DIRECTORY / "counter_client.mjs"]
        )
        arguments = {"client": client_name, "mode": "default", "addresses": addresses, "keys": keys}
        self.counters = []
        self.process = subprocess.Popen(
            [*command, json.dumps(arguments)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        threading.Thread(target=self.read_reports, daemon=True).start()

    def __enter__(self):
        print(10**9, file=self.process.stdin, flush=True)
        wait_until(lambda: self.counters, 30, "the client's first report")
        if not self.wait_for_progress(30):
            raise SetupError(f"the client makes no progress: {self.counters[0]}")
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def read_reports(self):
        for line in self.process.stdout:
            if line.endswith("\n"):
                self.counters = json.loads(line)

    def wait_for_reports(self, report_count):
        for _ in range(report_count):
            counters = self.counters
            wait_until(lambda: self.counters is not counters, 30, "the client's next report")

    def wait_for_progress(self, timeout_s):
        """Returns whether every counter gets 50 further replies within `timeout_s`."""
        start_counts = [counter["acknowledged"] for counter in self.counters]
        return bool(
            poll_until(
                lambda: all(
                    counter["acknowledged"] >= count + 50
                    for counter, count in zip(self.counters, start_counts)
                ),
                timeout_s,
            )
        )

    def count_failures(self):
        return sum(counter["failed"] for counter in self.counters)

    def get_last_error(self):
        return next((counter["last_error"] for counter in self.counters if counter["failed"]), None)
