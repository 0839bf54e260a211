// Increments counters through ioredis, node-redis or Valkey GLIDE, as the argument's "client" says.
// counter_client.py describes the other arguments, the input and the output.

import {ClusterBatch, GlideClusterClient, Logger} from '@valkey/valkey-glide';
import Redis from 'ioredis';
import assert from 'node:assert/strict';
import {createInterface} from 'node:readline';
import {setTimeout as sleep} from 'node:timers/promises';
import {createCluster} from 'redis';

import {connectMixedClients} from './mixed_workloads.mjs';

const TIMEOUT_MS = 1000;
const TOPOLOGY_REFRESH_DELAY_MS = 100;
const REPLACEMENT_INTERVAL_MS = 2000;
const POLL_INTERVAL_MS = 20;
const REPORT_INTERVAL_MS = 50;

// Every counter's key begins with this. With tokens, the clients that can do so add it themselves.
const KEY_PREFIX = 'counter';

const removePrefix = (key) => key.slice(KEY_PREFIX.length);

// Each connects, and returns functions that increment a key with an optional token, run a
// transaction, and close.
const connectors = {
  'mixed-node': connectMixedClients,

  async ioredis(nodes, mode) {
    const options = {redisOptions: {}};
    if (mode !== 'default') options.redisOptions.socketTimeout = TIMEOUT_MS;
    if (mode === 'at_most_once') {
      options.retryDelayOnFailover = 0;
      options.redisOptions.autoResendUnfulfilledCommands = false;
      options.redisOptions.commandTimeout = TIMEOUT_MS;
    }
    if (mode === 'tokens') options.keyPrefix = KEY_PREFIX;
    const cluster = new Redis.Cluster(nodes, options).on('error', () => {});
    return {
      async increment(key, token) {
        if (!token) return cluster.incr(key);
        const [, [error, value]] =
            await cluster.multi().call('IDEMPOTENT', token).incr(removePrefix(key)).exec();
        if (error) throw error;
        return value;
      },
      runTransaction: async () =>
          (await cluster.multi().set('a', 1).incr('a').exec()).map(([, reply]) => reply),
    };
  },

  async 'node-redis'(nodes, mode) {
    const options = {rootNodes: nodes.map((node) => ({socket: node}))};
    const socket = {socketTimeout: TIMEOUT_MS, reconnectStrategy: false};
    if (mode === 'site')
      options.topologyRefreshOnReconnectionAttemptStrategy = TOPOLOGY_REFRESH_DELAY_MS;
    else if (mode !== 'default')
      options.defaults = {socket, pingInterval: TIMEOUT_MS / 4};
    if (mode === 'tokens') options.keyPrefix = KEY_PREFIX;
    const cluster = await createCluster(options).on('error', () => {}).connect();
    return {
      async increment(key, token) {
        if (!token) return cluster.incr(key);
        const transaction = cluster.multi().addCommand(token, false, ['IDEMPOTENT', token]);
        return (await transaction.incr(removePrefix(key)).exec())[1];
      },
      runTransaction: () => cluster.multi().set('a', '1').incr('a').exec(),
      close: () => cluster.destroy(),
    };
  },

  async glide(nodes, mode) {
    const options = mode === 'default' ? {} : {requestTimeout: TIMEOUT_MS};
    const cluster = await GlideClusterClient.createClient({addresses: nodes, ...options});
    const batch = new ClusterBatch(true).set('a', '1').incr('a');
    return {
      increment: (key, token) =>
          token ? cluster.customCommand(['IDEMPOTENT', token, 'INCR', key]) : cluster.incr(key),
      runTransaction: () => cluster.exec(batch, true, {timeout: 30000}),
      close: () => cluster.close(),
    };
  },
};

// node-redis never leaves a primary that answers CLUSTERDOWN, and GLIDE's topology refresh can hang
// on a frozen node. The application recovers by replacing the client after errors.
function replaceAfterErrors(client, connect) {
  let replacementTime = Date.now();
  return (key, token) => client.increment(key, token).catch((error) => {
    if (Date.now() > replacementTime + REPLACEMENT_INTERVAL_MS) {
      replacementTime = Date.now();
      connect()
          .then((newClient) => {
            const oldClient = client;
            client = newClient;
            oldClient.close();
          })
          .catch(() => {});
    }
    throw error;
  });
}

async function runCounter(increment, counter, usesTokens, state) {
  for (;;) {
    counter.is_idle = counter.acknowledged >= state.limit;
    if (counter.is_idle) {
      await sleep(POLL_INTERVAL_MS);
      continue;
    }
    const token = usesTokens ? `{${counter.key}}:${counter.acknowledged}` : undefined;
    const startTime = performance.now();
    try {
      counter.value = Number(await increment(counter.key, token));
      counter.acknowledged += 1;
    } catch (error) {
      counter.failed += 1;
      counter.last_error = String(error);
      counter.error_counts[error] = (counter.error_counts[error] ?? 0) + 1;
      await sleep(POLL_INTERVAL_MS);
    }
    counter.max_wait_ms = Math.max(counter.max_wait_ms, performance.now() - startTime);
  }
}

const {client, mode, addresses, keys} = JSON.parse(process.argv[2]);
const nodes = addresses.map((address) => {
  const [host, port] = address.split(':');
  return {host, port: Number(port)};
});
Logger.init('off');
const connect = () => connectors[client](nodes, mode);
const firstClient = await connect();
assert.deepEqual(await firstClient.runTransaction(), ['OK', 2]);
const needsReplacing = mode !== 'default' && mode !== 'site' && client !== 'ioredis';
const increment = needsReplacing ? replaceAfterErrors(firstClient, connect) : firstClient.increment;
const counters = keys.map(
    (key) => ({key, acknowledged: 0, failed: 0, value: 0, max_wait_ms: 0, error_counts: {}}));
const state = {
  limit: 0
};
for (const counter of counters) runCounter(increment, counter, mode === 'tokens', state);
setInterval(() => console.log(JSON.stringify(counters)), REPORT_INTERVAL_MS);
for await (const line of createInterface({input: process.stdin})) state.limit = Number(line);
process.exit(0);
