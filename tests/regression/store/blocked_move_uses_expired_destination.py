"""A blocked BLMOVE pushes its element into a list that has expired, and the element is lost.

1. The list `processing` has a deadline 1.5 s ahead.
2. A worker pipelines a heartbeat, SET with EX 30, and BLMOVE from the empty list `queue`.
   The control waits for the heartbeat's reply before it sends BLMOVE.
3. Once TIME is past the deadline, a producer pushes a job, which BLMOVE returns.
4. `processing` had expired before that push was sent, so it must be a new list with the job.
"""

import time

from harness import encode_command
from regression.scenario import IS_CONTROL, Connection, HealthyCluster, SetupError, run_main

ATTEMPT_COUNT = 4
LIFETIME_MS = 1507
MARGIN_MS = 3


def read_time_ms(connection):
    seconds, microseconds = map(int, connection.call("TIME"))
    return 1000 * seconds + microseconds // 1000


def move_job(address, tag):
    """Returns the elements of the destination 200 ms after the move."""
    producer, worker = Connection(address, 30), Connection(address, 30)
    queue, processing = f"{tag}queue", f"{tag}processing"
    deadline_ms = read_time_ms(producer) + LIFETIME_MS
    producer.call("RPUSH", processing, "expired")
    producer.call("PEXPIREAT", processing, deadline_ms)
    heartbeat = ("SET", f"{tag}heartbeat", 1, "EX", 30)
    move = ("BLMOVE", queue, processing, "LEFT", "RIGHT", 0)
    if IS_CONTROL:
        worker.call(*heartbeat)
        worker.send(*move)
    else:
        worker.socket.sendall(encode_command(*heartbeat) + encode_command(*move))
        worker.receive()
    while read_time_ms(producer) < deadline_ms + MARGIN_MS:
        time.sleep(0.0005)
    producer.call("RPUSH", queue, "job")
    if (reply := worker.receive()) != "job":
        raise SetupError(f"BLMOVE returned {reply!r}, expected 'job'")
    time.sleep(0.2)
    return producer.call("LRANGE", processing, 0, -1)


def main():
    settings = ["--set", "log.lease_duration=5s", "--set", "server.write_timeout=20s"]
    with HealthyCluster(1, "--workers", 1, *settings) as cluster:
        address = cluster.get_primary()["address"]
        results = [move_job(address, f"{{{index}}}") for index in range(ATTEMPT_COUNT)]
        return results == [["job"]] * ATTEMPT_COUNT, f"expected ['job'] each time; got {results}"


run_main(main)
