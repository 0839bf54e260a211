// Sends GET and SET, five to one, through a stock client in a closed loop, and prints their count.
// usage: node bench/stock_client.mjs ioredis|node-redis HOST:PORT CONCURRENCY SECONDS

import {createRequire} from 'node:module';

const require = createRequire(new URL('../tests/clients/', import.meta.url));
const [clientName, address, concurrency, seconds] = process.argv.slice(2);
const [host, port] = address.split(':');
const KEY_COUNT = 100000;
const VALUE = 'x'.repeat(100);

const cluster = clientName === 'ioredis' ?
    new (require('ioredis').Cluster)([{host, port}], {enableAutoPipelining: true}) :
    await require('redis').createCluster({rootNodes: [{socket: {host, port}}]}).connect();

let operationCount = 0;
const deadline = Date.now() + 1000 * seconds;

async function sendRequests() {
  while (Date.now() < deadline) {
    const key = `key${Math.floor(Math.random() * KEY_COUNT)}`;
    await (Math.random() < 1 / 6 ? cluster.set(key, VALUE) : cluster.get(key));
    ++operationCount;
  }
}

await Promise.all(Array.from({length: concurrency}, sendRequests));
console.log(operationCount);
process.exit();
