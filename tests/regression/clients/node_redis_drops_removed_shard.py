"""node-redis fails requests with "Disconnects client" when a resharding removes a shard.

1. 200 loops share one node-redis cluster client with default settings. Each sends INCR and PUBLISH.
2. The cluster shrinks from six shards to one. The control leaves that out.
3. No call may fail.
"""

import json
import subprocess
import time

from regression.clients.stock_clients import CLIENTS_DIRECTORY
from regression.scenario import IS_CONTROL, HealthyCluster, run_keelkv, run_main

KNOWN_ISSUE = "node-redis destroys its connections to a shard that has left the topology"
IS_RACE_DEPENDENT = True
PROGRAM = """
import {setTimeout as sleep} from 'node:timers/promises';
import {createCluster} from 'redis';
const cluster = await createCluster({rootNodes: [{url: `redis://${process.argv[1]}`}]}).connect();
const errorCounts = {};
cluster.on('error', () => {});
async function runCounter(key) {
  for (;; await sleep(10 * Math.random()))
    await Promise.all([cluster.incr(key), cluster.publish('channel', key)]).catch(({message}) => {
      errorCounts[message] = (errorCounts[message] ?? 0) + 1;
    });
}
for (let index = 0; index < 200; ++index) runCounter(`key${index}`);
console.log('ready');
process.stdin.on('data', () => { console.log(JSON.stringify(errorCounts)); process.exit(); });
"""


def main():
    with HealthyCluster(6, "--workers", 1, "--set", "log.lease_duration=2s") as cluster:
        client = subprocess.Popen(
            ["node", "--input-type=module", "--eval", PROGRAM, cluster.address],
            cwd=CLIENTS_DIRECTORY,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        client.stdout.readline()
        if not IS_CONTROL:
            run_keelkv("cluster", "reshard", "--address", cluster.address, "--shards", 1)
        time.sleep(1)
        error_counts = json.loads(client.communicate("\n", timeout=30)[0])
        return not error_counts, f"expected no failed call; got {error_counts}"


run_main(main)
