"""Runs the stock clients of tests/clients."""

import json
import subprocess
import threading

from harness.paths import REPOSITORY_ROOT
from harness.peers import CLIENT_PYTHON
from harness.waiting import wait_until

CLIENTS_DIRECTORY = REPOSITORY_ROOT / "tests" / "clients"
CLIENT_COMMANDS = {
    "redis-py": [CLIENT_PYTHON, CLIENTS_DIRECTORY / "counter_client.py"],
    "ioredis": ["node", CLIENTS_DIRECTORY / "counter_client.mjs"],
    "node-redis": ["node", CLIENTS_DIRECTORY / "counter_client.mjs"],
    "glide": ["node", CLIENTS_DIRECTORY / "counter_client.mjs"],
}
# Debian's go-redis 5 cannot parse the COMMAND reply of any current server, so it has no slot map
# and follows MOVED for each command. Its process ends with its standard input.
GO_CLIENT = "go-redis-5"
GO_COMMAND = [
    *("env", "GO111MODULE=off", "GOPATH=/usr/share/gocode", "CGO_ENABLED=0", "/usr/bin/go", "run"),
    CLIENTS_DIRECTORY / "counter_client.go",
]
# These run the several workloads of mixed_workloads.py and mixed_workloads.mjs.
MIXED_COMMANDS = {
    "mixed-python": CLIENT_COMMANDS["redis-py"],
    "mixed-node": CLIENT_COMMANDS["ioredis"],
}
COUNTER_KEYS = [f"counter{index}" for index in range(50)]
UNLIMITED = 10**9
PROGRESS_TIMEOUT_S = 120


class CounterClient:
    """Controls a counter_client process."""

    def __init__(self, client, mode, addresses, keys=COUNTER_KEYS):
        arguments = {"client": client, "mode": mode, "addresses": addresses, "keys": keys}
        self.counters = [{"acknowledged": 0}] * len(keys)
        self._process = subprocess.Popen(
            [
                *{**CLIENT_COMMANDS, **MIXED_COMMANDS, GO_CLIENT: GO_COMMAND}[client],
                json.dumps(arguments),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        threading.Thread(target=self._read_reports, daemon=True).start()

    def _read_reports(self):
        for line in self._process.stdout:
            if line.endswith("\n"):
                self.counters = json.loads(line)

    def set_limit(self, increment_count):
        print(increment_count, file=self._process.stdin, flush=True)

    def get_counts(self):
        return [counter["acknowledged"] for counter in self.counters]

    def wait_for_counts(self, min_counts):
        def find_slow_counter():
            assert self._process.poll() is None, "the client exited"
            pairs = zip(self.counters, min_counts)
            return next((item for item, count in pairs if item["acknowledged"] < count), None)

        try:
            wait_until(lambda: not find_slow_counter(), "counters advance", PROGRESS_TIMEOUT_S)
        except TimeoutError as error:
            raise TimeoutError(f"{error}: {find_slow_counter()}") from None

    def wait_for_progress(self):
        """Waits for so many increments of each counter that some were sent after this call."""
        self.wait_for_counts([count + 50 for count in self.get_counts()])

    def finish_increments(self):
        """Waits until no call is pending, so that the counters are final."""
        self.set_limit(0)
        wait_until(
            lambda: all(counter["is_idle"] for counter in self.counters),
            "the pending calls end",
            PROGRESS_TIMEOUT_S,
        )

    def close(self):
        self._process.kill()
        self._process.wait()
        self._process.stdin.close()
