"""A planned restart of its site's data node makes GLIDE's writes time out, with a 1 s timeout.

1. GLIDE increments a key through site b's address, with the documented `requestTimeout`.
2. Site b's data node stops on SIGTERM. The control stops site c's.
3. For 5 s, the client also increments a key in the slot that the stopping gateway listed last.
4. The node starts again. No write may fail in any phase.
"""

import json
import subprocess

from regression.clients.client_helpers import get_site_addresses
from regression.clients.stock_clients import CLIENTS_DIRECTORY
from regression.scenario import EXECUTABLE, IS_CONTROL, HealthyCluster, SetupError, run_main

KNOWN_ISSUE = "GLIDE reconnects to a returning gateway only after its backoff"
IS_RACE_DEPENDENT = True
PROGRAM = """
import {execFile} from 'node:child_process';
import {setTimeout as sleep} from 'node:timers/promises';
import {promisify} from 'node:util';
import {GlideClusterClient, Logger} from '@valkey/valkey-glide';
const LAST_SLOT_KEY = 'player839';
const [executable, directory, nodeName, ...seeds] = process.argv.slice(1);
const runLocal = (...words) =>
    promisify(execFile)(executable, ['local', ...words, '--directory', directory]);
const getPid = async () => JSON.parse((await runLocal('status', '--json')).stdout)
    .nodes.find(node => node.name === nodeName).pid;
Logger.init('off');
const addresses = seeds.map(seed => seed.split(':')).map(([host, port]) => ({host, port: +port}));
const client = await GlideClusterClient.createClient(
    {addresses, requestTimeout: 1000, advancedConfiguration: {connectionTimeout: 20000}});
const failures = {};
let phase = 'stopping';
async function incrementKey(key) {
  await client.incr(key).catch(error => {
    const description = `${key} while ${phase}: ${error.message}`;
    failures[description] = (failures[description] ?? 0) + 1;
  });
  await sleep(20);
}
(async () => { for (;;) await incrementKey('key'); })();
await sleep(1000);
process.kill(await getPid(), 'SIGTERM');
while (await getPid()) await sleep(100);
phase = 'stopped';
for (const endTime = Date.now() + 5000; Date.now() < endTime;) await incrementKey(LAST_SLOT_KEY);
phase = 'starting';
await runLocal('start', nodeName);
await sleep(5000);
console.log(JSON.stringify(failures));
process.exit();
"""


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        arguments = [EXECUTABLE, cluster.directory, "data-c1" if IS_CONTROL else "data-b1"]
        arguments += get_site_addresses(cluster, "b")
        result = subprocess.run(
            ["node", "--input-type=module", "--eval", PROGRAM, *arguments],
            cwd=CLIENTS_DIRECTORY,
            capture_output=True,
            text=True,
            timeout=180,
        )
        if result.returncode:
            raise SetupError(f"the client failed: {result.stderr.strip()[-500:]}")
        failures = json.loads(result.stdout.splitlines()[-1])
        return not failures, f"expected no failed write; got {failures}"


run_main(main)
