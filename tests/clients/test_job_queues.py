"""Job queues whose requests span shards run unmodified, with a backlog and through a failover."""

import os
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

import pytest

from harness import Connection, wait_until
from harness.stock_clients import CLIENTS_DIRECTORY

pytestmark = pytest.mark.prefers_memory

TIMEOUT_S = 240
WORKER_COUNT = 3
PYTHON_JOBS = CLIENTS_DIRECTORY / "python_jobs.py"
SIDEKIQ_JOBS = CLIENTS_DIRECTORY / "sidekiq_jobs.rb"
QUEUE_KEYS = {"rq": "rq:queue:rewards", "celery": "rewards", "sidekiq": "queue:rewards"}


@dataclass
class JobQueue:
    library: str
    address: str

    def start_process(self, command):
        environment = os.environ | {"REDIS_URL": f"redis://{self.address}/0", "C_FORCE_ROOT": "1"}
        return subprocess.Popen([str(part) for part in command], env=environment)

    def make_python_command(self, *arguments):
        return [sys.executable, PYTHON_JOBS, self.library, self.address, *arguments]

    def enqueue_jobs(self, job_count):
        command = self.make_python_command("enqueue", job_count)
        if self.library == "sidekiq":
            command = ["ruby", SIDEKIQ_JOBS, job_count]
        assert self.start_process(command).wait(3 * TIMEOUT_S) == 0

    @contextmanager
    def run_worker(self, name):
        command = self.make_python_command("work", name)
        if self.library == "sidekiq":
            command = ["sidekiq", "-r", SIDEKIQ_JOBS, "-q", "urgent", "-q", "rewards", "-c", 2]
        with self.start_process(command) as worker:
            try:
                yield
                assert worker.poll() is None, f"worker {name} has exited"
            finally:
                worker.kill()


@pytest.mark.parametrize("library", QUEUE_KEYS)
@pytest.mark.parametrize(
    "kind, job_count",
    [("router", 3000), pytest.param("standalone", 100_000, marks=pytest.mark.soak)],
)
def test_each_job_runs_once_or_stays_queued(start_cluster, library, kind, job_count):
    cluster = start_cluster(
        shard_count=6,
        settings={"server.write_timeout": "20s"},
        up_arguments=["--routers", "standalone"],
        environment={"KEELKV_ROUTER_SILENCE_TIMEOUT": "1h"},
    )
    queue = JobQueue(library, cluster.get_entry_addresses(kind)[0])
    queue.enqueue_jobs(job_count)
    with Connection(queue.address) as connection:

        def wait_for_jobs(expected_count):
            wait_until(
                lambda: connection.execute("LLEN", "done") >= expected_count,
                f"{expected_count} jobs have run",
                TIMEOUT_S,
            )

        def wait_for_progress():
            wait_for_jobs(min(connection.execute("LLEN", "done") + 100, job_count))

        with ExitStack() as workers:
            for index in range(WORKER_COUNT):
                workers.enter_context(queue.run_worker(f"worker{index}"))
            wait_for_progress()
            # The router's own endpoint may fail, and any node but that of a direct client.
            cluster.kill_nodes("data-a1" if kind == "router" else "data-b1")
            wait_for_progress()
            # A Celery worker that stops drops the job that it is fetching, also on Valkey.
            block = [("MULTI",), ("LLEN", QUEUE_KEYS[library]), ("DEL", QUEUE_KEYS[library])]
            queued_count, _ = connection.execute_pipeline([*block, ("EXEC",)])[-1]
            wait_for_jobs(job_count - queued_count)
        done_indexes = connection.execute("LRANGE", "done", 0, -1)
        assert len(set(done_indexes)) == len(done_indexes) == job_count - queued_count
