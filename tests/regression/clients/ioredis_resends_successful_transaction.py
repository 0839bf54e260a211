"""After MOVED, ioredis sends a whole pipeline again, also a transaction in it that has succeeded.

1. ioredis with its defaults connects to the only shard.
2. A resharding moves the slot of {a}, and not that of {b}. The control leaves that out.
3. The client executes one pipeline with a transaction for each. No counter may exceed 1.
"""

import subprocess

from regression.clients.stock_clients import CLIENTS_DIRECTORY
from regression.scenario import IS_CONTROL, HealthyCluster, Router, SetupError, run_keelkv, run_main

KNOWN_ISSUE = "ioredis resends a successful transaction after MOVED"
PROGRAM = """
import Redis from 'ioredis';
import {once} from 'node:events';
const [host, port] = process.argv[1].split(':');
const client = new Redis.Cluster([{host, port: Number(port)}]);
await client.get('{b}gold');
console.log('ready');
await once(process.stdin, 'data');
const pipeline = client.pipeline();
for (const key of ['{b}gold', '{a}gold']) pipeline.multi().incr(key).exec();
await pipeline.exec().catch(String);
process.exit();
"""


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        with subprocess.Popen(
            ["node", "--input-type=module", "--eval", PROGRAM, cluster.address],
            cwd=CLIENTS_DIRECTORY,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        ) as client:
            if client.stdout.readline() != "ready\n":
                raise SetupError("the client has not connected")
            if not IS_CONTROL:
                run_keelkv("cluster", "reshard", "--address", cluster.address, "--shards", 2)
            client.communicate("\n", timeout=60)
        router = Router(cluster.get_addresses(), 30)
        values = [router.call("GET", key) for key in ("{b}gold", "{a}gold")]
    if values[0] is None:
        raise SetupError("the first transaction was not applied")
    return set(values) <= {None, "1"}, f"expected no counter above 1; got {values}"


run_main(main)
