"""After its site's data node has restarted, ioredis gets each sharded message twice, indefinitely.

1. Site b's data node stops. An ioredis client of site b subscribes to a shard channel, which
   another site's copy serves, and keeps reading a key.
2. The node starts again. In the control, it stays down.
3. Five seconds later, each of 10 messages must arrive at most once, and some must arrive.
"""

import json
import subprocess

from regression.clients.client_helpers import get_site_addresses
from regression.clients.stock_clients import CLIENTS_DIRECTORY
from regression.scenario import EXECUTABLE, IS_CONTROL, HealthyCluster, SetupError, run_main

PROGRAM = """
import {execFile} from 'node:child_process';
import {setTimeout as sleep} from 'node:timers/promises';
import {promisify} from 'node:util';
import Redis from 'ioredis';
const [executable, directory, isControl, ...addresses] = process.argv.slice(1);
await sleep(2000);
const client = new Redis.Cluster(addresses, {shardedSubscribers: true}).on('error', () => {});
const messages = [];
client.on('smessage', (channel, message) => messages.push(Number(message)));
while (await client.get('key').catch(() => true)) await sleep(100);
await client.ssubscribe('match');
setInterval(() => client.get('key').catch(() => {}), 20);
if (isControl !== 'True')
  await promisify(execFile)(executable, ['local', 'start', '--directory', directory, 'data-b1']);
await sleep(5000);
for (let index = 0; index < 10; ++index) {
  await client.spublish('match', index);
  await sleep(500);
}
console.log(JSON.stringify(messages));
process.exit();
"""


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        arguments = [EXECUTABLE, cluster.directory, str(IS_CONTROL)]
        arguments += get_site_addresses(cluster, "b")
        cluster.run_local("kill", "data-b1")
        result = subprocess.run(
            ["node", "--input-type=module", "--eval", PROGRAM, *arguments],
            cwd=CLIENTS_DIRECTORY,
            capture_output=True,
            text=True,
            timeout=120,
        )
        if result.returncode:
            raise SetupError(f"the client failed: {result.stderr.strip()[-500:]}")
        messages = json.loads(result.stdout.splitlines()[-1])
        return 0 < len(messages) == len(set(messages)), f"expected 0 to 9 once; got {messages}"


run_main(main)
