"""Contention only delays a script that pops a job's ID and then reads that job's undeclared key.

Sixteen workers share one queue. In the control, one worker takes all the jobs.
"""

from concurrent.futures import ThreadPoolExecutor

from regression.scenario import IS_CONTROL, ErrorReply, run_main
from regression.support.cluster_helpers import SmallCluster, call_checked, run_pipeline
from regression.support.cross_shard import connect_to_endpoint

IS_SOAK = True
JOB_COUNT = 480
WORKER_COUNT = 1 if IS_CONTROL else 16
SCRIPT = "return redis.call('GET', 'job:' .. redis.call('LPOP', KEYS[1]))"


def main():
    with SmallCluster(8) as cluster:
        clients = [connect_to_endpoint(cluster) for _ in range(WORKER_COUNT)]
        run_pipeline(clients[0], [("SET", f"job:{index}", index) for index in range(JOB_COUNT)])
        call_checked(clients[0], "RPUSH", "queue", *range(JOB_COUNT))

        def take_jobs(client):
            return [
                client.call("EVAL", SCRIPT, 1, "queue") for _ in range(JOB_COUNT // WORKER_COUNT)
            ]

        with ThreadPoolExecutor(WORKER_COUNT) as pool:
            replies = [reply for replies in pool.map(take_jobs, clients) for reply in replies]
    errors = [reply for reply in replies if isinstance(reply, ErrorReply)]
    return not errors, f"{len(errors)} of {JOB_COUNT} calls got an error: {errors[:1]}"


run_main(main)
