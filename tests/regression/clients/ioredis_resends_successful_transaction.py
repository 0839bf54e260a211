"""After MOVED, ioredis does not resend a pipeline in which a transaction has succeeded.

1. ioredis with its defaults pipelines a transaction with INCR, and BLPOP without a timeout.
2. A resharding moves their slot, so that BLPOP gets MOVED. The control leaves that out.
3. An element is pushed. The counter must be 1.
"""

import subprocess

from regression.clients.stock_clients import CLIENTS_DIRECTORY
from regression.scenario import (
    IS_CONTROL,
    HealthyCluster,
    Router,
    SetupError,
    run_keelkv,
    run_main,
    wait_until,
)

PROGRAM = """
import Redis from 'ioredis';
const [host, port] = process.argv[1].split(':');
const client = new Redis.Cluster([{host, port: Number(port)}]);
await client.get('{a}gold');
const pipeline = client.pipeline();
pipeline.multi().incr('{a}gold').exec();
await pipeline.blpop('{a}jobs', 0).exec();
process.exit();
"""


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        router = Router(cluster.get_addresses(), 30)
        client = subprocess.Popen(
            ["node", "--input-type=module", "--eval", PROGRAM, cluster.address],
            cwd=CLIENTS_DIRECTORY,
        )
        wait_until(lambda: router.call("GET", "{a}gold") == "1", 30, "the transaction")
        if not IS_CONTROL:
            run_keelkv("cluster", "reshard", "--address", cluster.address, "--shards", 2)
        router.call("RPUSH", "{a}jobs", "job")
        if client.wait(60):
            raise SetupError(f"the client exited with status {client.returncode}")
        value = router.call("GET", "{a}gold")
    return value == "1", f"expected the counter 1; got {value!r}"


run_main(main)
