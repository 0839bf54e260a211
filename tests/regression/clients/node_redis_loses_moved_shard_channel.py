"""After a resharding, node-redis gets no more messages of a shard channel, and reports no error.

1. node-redis subscribes to 20 shard channels of the only shard.
2. The cluster grows to two shards. The client sends another SSUBSCRIBE before it reads the
   server's unsolicited `sunsubscribe`. The control does not. The blocked event loop only makes that
   order deterministic: the client's own resubscriptions cross later moves in the same way.
3. Every channel must get messages again within 10 s.
"""

import json
import subprocess

from regression.clients.stock_clients import CLIENTS_DIRECTORY
from regression.scenario import EXECUTABLE, IS_CONTROL, Cluster, SetupError, run_main

KNOWN_ISSUE = "node-redis takes an unsolicited sunsubscribe for the reply of another command"
PROGRAM = """
import {execFileSync} from 'node:child_process';
import {setTimeout as sleep} from 'node:timers/promises';
import {createCluster} from 'redis';
const [executable, address, isControl] = process.argv.slice(1);
const options = {rootNodes: [{url: `redis://${address}`}]};
const channels = [...Array(20).keys()].map(index => `channel${index}`);
const silentChannels = new Set(channels), errors = [];
const subscriber = await createCluster(options).connect();
for (const name of ['error', 'sharded-channel-moved-error'])
  subscriber.on(name, error => errors.push(error.message));
for (const channel of channels)
  await subscriber.sSubscribe(channel, () => silentChannels.delete(channel));
execFileSync(executable, ['cluster', 'reshard', '--address', address, '--shards', '2']);
// The slot of "b" stays in the first shard.
if (isControl !== 'True') await subscriber.sSubscribe('b', () => {});
const publisher = await createCluster(options).connect();
for (let round = 0; round < 20 && silentChannels.size > 0; ++round) {
  for (const channel of channels) await publisher.sPublish(channel, 'message');
  await sleep(500);
}
console.log(JSON.stringify([[...silentChannels], errors.slice(0, 3)]));
process.exit();
"""


def main():
    with Cluster(1, "--workers", 1) as cluster:
        arguments = [EXECUTABLE, cluster.address, str(IS_CONTROL)]
        result = subprocess.run(
            ["node", "--input-type=module", "--eval", PROGRAM, *arguments],
            cwd=CLIENTS_DIRECTORY,
            capture_output=True,
            text=True,
            timeout=120,
        )
        if result.returncode:
            raise SetupError(f"the client failed: {result.stderr.strip()[-500:]}")
        channels, errors = json.loads(result.stdout.splitlines()[-1])
        return not channels, f"expected no silent channel; got {channels}, with the errors {errors}"


run_main(main)
