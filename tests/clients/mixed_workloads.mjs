// The workloads of the client "mixed-node" of counter_client.mjs, with default settings
// unless a workload's name says otherwise.
// A key begins with its workload's name and a colon. Each call increments the key once, and throws
// if it sees a wrong reply.

import {ClusterBatch, ClusterScanCursor, GlideClusterClient} from '@valkey/valkey-glide';
import Redis from 'ioredis';
import assert from 'node:assert/strict';
import {setTimeout as sleep} from 'node:timers/promises';
import {createCluster} from 'redis';

const PUBLISH_INTERVAL_MS = 5;
const LONG_TIMEOUT_MS = 120000;

// A message is lost while a subscription is renewed, so each is repeated until it arrives.
function makeMessageWorkload(subscribe, publish, increment) {
  const lastMessages = new Map();
  return async (key) => {
    if (!lastMessages.has(key)) {
      lastMessages.set(key, 0);
      await subscribe(key, (message) => lastMessages.set(key, Number(message)));
    }
    const expectedMessage = lastMessages.get(key) + 1;
    while (lastMessages.get(key) < expectedMessage) {
      await publish(key, String(expectedMessage));
      await sleep(PUBLISH_INTERVAL_MS);
    }
    return increment(key);
  };
}

export async function connectMixedClients(nodes) {
  const connectIoredis = (options) => new Redis.Cluster(nodes, options).on('error', () => {});
  const connectNodeRedis = (defaults) =>
      createCluster({rootNodes: nodes.map((socket) => ({socket})), defaults})
          .on('error', () => {})
          .connect();
  const ioredis = connectIoredis();
  const connectGlide = (options) => GlideClusterClient.createClient(
      {addresses: nodes, advancedConfiguration: {connectionTimeout: 60000}, ...options});
  const [nodeRedis, publisher, shardSubscriber, unnamedNodeRedis, glide] = await Promise.all([
    connectNodeRedis(), connectNodeRedis(), connectNodeRedis(),
    connectNodeRedis({disableClientInfo: true}), connectGlide()
  ]);
  let longTimeoutGlide;
  const makeIoredisSubscriber = (options) => makeMessageWorkload(
      (channel, handle) =>
          connectIoredis(options).on('message', (_, message) => handle(message)).subscribe(channel),
      (channel, message) => publisher.publish(channel, message), (key) => ioredis.incr(key));

  const workloads = {
    'ioredis': (key) => ioredis.incr(key),
    'node-redis': (key) => nodeRedis.incr(key),
    'unnamed-node-redis': (key) => unnamedNodeRedis.incr(key),
    async 'glide-scan'(key) {
      const matches = new Set();
      const value = await glide.incr(key);
      for (let cursor = new ClusterScanCursor(), keys; !cursor.isFinished();) {
        [cursor, keys] = await glide.scan(cursor, {match: key, count: 1000});
        keys.forEach((match) => matches.add(match));
      }
      assert.deepEqual([...matches], [key]);
      return value;
    },
    'glide': (key) => glide.incr(key),
    async 'long-timeout-glide'(key) {
      longTimeoutGlide ??= connectGlide({requestTimeout: LONG_TIMEOUT_MS});
      return (await longTimeoutGlide).incr(key);
    },
    async 'glide-batch'(key) {
      const batch = new ClusterBatch(false);
      for (const value of '1234') batch.set(`{${key}}:order`, value);
      const replies = await glide.exec(batch.get(`{${key}}:order`).incr(key), true);
      assert.equal(replies[4], '4');
      return replies[5];
    },
    'ioredis-subscriber': makeIoredisSubscriber({}),
    'ioredis-refreshing-subscriber': makeIoredisSubscriber({slotsRefreshInterval: 1000}),
    'node-redis-shard-subscriber': makeMessageWorkload(
        (channel, handle) => shardSubscriber.sSubscribe(channel, handle),
        (channel, message) => publisher.sPublish(channel, message), (key) => nodeRedis.incr(key)),
  };
  return {
    increment: (key) => workloads[key.split(':')[0]](key),
    runTransaction: () => nodeRedis.multi().set('a', '1').incr('a').exec(),
  };
}
