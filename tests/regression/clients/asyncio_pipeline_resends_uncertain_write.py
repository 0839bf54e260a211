"""Redis-py's asyncio pipeline resends a write that got UNCERTAIN, because a read before it got
CLUSTERDOWN.

1. The primary is in site a. redis.asyncio.RedisCluster with its defaults uses site b's address.
2. The traffic into site b is dropped. The control leaves that out.
3. The client executes the pipeline GET, INCR. The route heals once the gateway has answered
   UNCERTAIN.
4. The counter must not exceed 1.
"""

from regression.clients.asyncio_pipeline import run_pipeline_in_isolated_site
from regression.scenario import run_main

KNOWN_ISSUE = "asyncio pipeline resends uncertain write"


def main():
    return run_pipeline_in_isolated_site("default")


run_main(main)
