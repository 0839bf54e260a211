"""Enqueues or runs jobs with RQ or Celery. Each job appends its index to the list `done`.

usage: python_jobs.py rq|celery HOST:PORT enqueue COUNT
       python_jobs.py rq|celery HOST:PORT work NAME
"""

import sys
from concurrent.futures import ThreadPoolExecutor

import celery
import redis
import rq

library, address, action, *arguments = sys.argv[1:]
url = f"redis://{address}/0"
client = redis.Redis.from_url(url)
application = celery.Celery("jobs", broker=url, backend=url)
PADDING = "x" * 500


def record_job(index, padding):
    assert padding == PADDING
    return client.rpush("done", index)


celery_task = application.task(record_job, name="record_job")


def enqueue_rq_jobs(indexes):
    jobs = [rq.Queue.prepare_data("__main__.record_job", (index, PADDING)) for index in indexes]
    rq.Queue("rewards", connection=client).enqueue_many(jobs)


def enqueue_celery_jobs(indexes):
    for index in indexes:
        celery_task.apply_async((index, PADDING), queue="rewards", ignore_result=index % 10 != 0)


if action == "enqueue":
    indexes = range(int(arguments[0]))
    enqueue_jobs = enqueue_rq_jobs if library == "rq" else enqueue_celery_jobs
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(enqueue_jobs, [indexes[first : first + 100] for first in indexes[::100]]))
elif library == "rq":
    rq.SimpleWorker(["urgent", "rewards"], connection=client).work(logging_level="WARNING")
else:
    options = ["--queues=urgent,rewards", "--pool=solo", "--loglevel=WARNING"]
    application.worker_main(["worker", *options, f"--hostname={arguments[0]}"])
