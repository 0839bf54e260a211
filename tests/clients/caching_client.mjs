// usage: caching_client.mjs HOST:PORT READ_COUNT
// Polls the key "counter" through the cache of node-redis, and prints each value once it has read
// that READ_COUNT times.

import {setTimeout as sleep} from 'node:timers/promises';
import {createCluster} from 'redis';

const [address, readCount] = process.argv.slice(2);
const options = {
  rootNodes: [{url: `redis://${address}`}],
  RESP: 3,
  clientSideCache: {ttl: 0, maxEntries: 0},
};
const cluster = await createCluster(options).connect();
const counts = new Map();
for (;;) {
  const value = await cluster.get('counter');
  counts.set(value, (counts.get(value) ?? 0) + 1);
  if (counts.get(value) === Number(readCount)) console.log(value);
  await sleep(1);
}
