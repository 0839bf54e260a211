// usage: discovery_client.mjs SOCKET_OPTIONS HOST:PORT...
// Connects node-redis, and prints "connected". When it first learns a primary's address, it prints
// that and waits for the end of its input before it connects to that primary.

import {readFileSync, writeSync} from 'node:fs';
import {setTimeout as sleep} from 'node:timers/promises';
import {createCluster} from 'redis';

const [socketOptions, ...addresses] = process.argv.slice(2);
let hasDiscovered = false;
const options = {
  rootNodes: addresses.map((address) => ({url: `redis://${address}`})),
  defaults: {socket: JSON.parse(socketOptions)},
  nodeAddressMap(address) {
    if (hasDiscovered) return;
    hasDiscovered = true;
    writeSync(1, `${address}\n`);
    readFileSync(0);
  },
};
while (!await createCluster(options).on('error', () => {}).connect().catch(() => false))
  await sleep(100);
writeSync(1, 'connected\n');
process.exit(0);
