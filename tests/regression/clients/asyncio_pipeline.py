"""Runs the pipeline GET, INCR of redis.asyncio while the client's site is isolated."""

import subprocess

from regression.clients.client_helpers import get_site_address, hand_over_shard
from regression.scenario import IS_CONTROL, Cluster, Connection, SetupError, poll_until
from regression.clients.stock_clients import CLIENT_PYTHON

PROGRAM = """
import asyncio, sys
from redis.asyncio import RedisCluster
from redis.asyncio.retry import Retry
from redis.backoff import NoBackoff

async def main():
    options = {"retry": Retry(NoBackoff(), 0)} if sys.argv[2] == "at_most_once" else {}
    cluster = RedisCluster.from_url("redis://" + sys.argv[1], **options)
    await cluster.pipeline().get("level").incr("other").execute()
    print("ready", flush=True)
    input()
    try:
        print(await cluster.pipeline().get("level").incr("gold").execute())
    except Exception as error:
        print(type(error).__name__)
    await cluster.aclose()

asyncio.run(main())
"""


def run_pipeline_in_isolated_site(mode):
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        site_address = get_site_address(cluster, "b")
        observer = Connection(site_address)
        client = subprocess.Popen(
            [CLIENT_PYTHON, "-B", "-c", PROGRAM, site_address, mode],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        if client.stdout.readline() != "ready\n":
            raise SetupError("the client has not connected")
        if not IS_CONTROL:
            cluster.run_local("isolate", "b", "--direction", "inbound")
        print(file=client.stdin, flush=True)
        poll_until(
            lambda: client.poll() is not None or "UNCERTAIN" in observer.call("INFO", "errorstats"),
            10,
        )
        cluster.run_local("heal")
        result = client.communicate(timeout=60)[0].strip()
        value = Connection(cluster.get_primary()["address"]).call("GET", "gold")
        return (
            value in (None, "1"),
            (
                f"expected at most 1 after one INCR; the client got {result}, and the counter is"
                f" {value}"
            ),
        )
