"""GLIDE executes the commands of a pipeline in another order after a failover, without an error.

1. Eight loops share a GLIDE client on the direct addresses. Each sends pipelines of
   `SET key 1` to `SET key 4`, followed by `GET key`.
2. The primary's node is killed and restarted, twice. The control leaves that out.
3. In each pipeline without an error, GET must return 4.
"""

import json
import subprocess
import time

from regression.clients.client_helpers import hand_over_shard
from regression.clients.stock_clients import CLIENTS_DIRECTORY
from regression.scenario import IS_CONTROL, HealthyCluster, run_main

KNOWN_ISSUE = "GLIDE splits a pipeline over several nodes while its primary is down"
IS_RACE_DEPENDENT = True
PROGRAM = """
import {ClusterBatch, GlideClusterClient, Logger} from '@valkey/valkey-glide';
import {setTimeout as sleep} from 'node:timers/promises';
Logger.init('off');
const addresses = [7000, 7300, 7600].map((port) => ({host: '127.0.0.1', port}));
const client = await GlideClusterClient.createClient({addresses, requestTimeout: 1000,
  advancedConfiguration: {connectionTimeout: 10000}});
const wrongReplies = [];
async function runPipelines(key) {
  for (;; await sleep(10)) {
    const batch = new ClusterBatch(false);
    for (const value of '1234') batch.set(key, value);
    const replies = await client.exec(batch.get(key), true).catch(() => null);
    if (replies && replies[4] !== '4') wrongReplies.push(replies);
  }
}
for (let index = 0; index < 8; ++index) runPipelines(`key${index}`);
console.log('ready');
process.stdin.on('data', () => { console.log(JSON.stringify(wrongReplies)); process.exit(); });
"""


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        client = subprocess.Popen(
            ["node", "--input-type=module", "--eval", PROGRAM],
            cwd=CLIENTS_DIRECTORY,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        client.stdout.readline()
        for _ in range(2):
            hand_over_shard(cluster, "data-b1")
            time.sleep(1)
            if not IS_CONTROL:
                cluster.run_local("kill", "data-b1")
                time.sleep(3)
                cluster.run_local("start", "data-b1")
        wrong_replies = json.loads(client.communicate("\n", timeout=30)[0])
        return not wrong_replies, (
            f"expected GET to return 4; got {len(wrong_replies)} other results: {wrong_replies[:3]}"
        )


run_main(main)
