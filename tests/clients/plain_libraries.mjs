// usage: plain_libraries.mjs LIBRARY CLIENT HOST:PORT HOST:PORT
// Uses a library with non-cluster clients of two addresses, and prints its results as JSON. CLIENT
// is ioredis or node-redis.

import {matchMaker, Room} from '@colyseus/core';
import {RedisDriver} from '@colyseus/redis-driver';
import {RedisPresence} from '@colyseus/redis-presence';
import {createAdapter} from '@socket.io/redis-adapter';
import {FlowProducer, Queue, QueueEvents, Worker} from 'bullmq';
import {RedisStore} from 'connect-redis';
import {Redis} from 'ioredis';
import {once} from 'node:events';
import {createServer} from 'node:http';
import {setTimeout as sleep} from 'node:timers/promises';
import {RateLimiterRedis} from 'rate-limiter-flexible';
import {createClient} from 'redis';
import Redlock from 'redlock';
import {Server} from 'socket.io';
import {io} from 'socket.io-client';

const [library, clientName, ...addresses] = process.argv.slice(2);
const runId = process.pid;

async function connect(address, options = {}) {
  const url = `redis://${address}`;
  return clientName === 'ioredis' ? new Redis(url, options) : createClient({url}).connect();
}

async function waitUntil(condition) {
  while (!await condition()) await sleep(20);
}

async function startSocketServer(address) {
  const httpServer = createServer().listen(0, '127.0.0.1');
  await once(httpServer, 'listening');
  const adapter = createAdapter(
      await connect(address), await connect(address),
      {key: `game${runId}`, requestsTimeout: 60_000});
  const server = new Server(httpServer, {adapter});
  server.on('connection', (socket) => socket.join('lobby'));
  const player = io(`http://127.0.0.1:${httpServer.address().port}`, {transports: ['websocket']});
  await once(server, 'connection');
  return {server, player};
}

// fetchSockets() waits for as many answers as PUBSUB NUMSUB reports.
async function runSocketIo() {
  const [first, second] = await Promise.all(addresses.map(startSocketServer));
  await waitUntil(async () => await first.server.of('/').adapter.serverCount() === 2);
  const scores = [];
  second.player.on('score', (score) => scores.push(score));
  for (let score = 0; score < 20; ++score) first.server.to('lobby').emit('score', score);
  await waitUntil(() => scores.length === 20);
  return {scores, socketCount: (await first.server.in('lobby').fetchSockets()).length};
}

async function runRateLimiter() {
  const limiters = await Promise.all(addresses.map(async (address) => new RateLimiterRedis({
                                                     storeClient: await connect(address),
                                                     useRedisPackage: clientName === 'node-redis',
                                                     keyPrefix: `limit${runId}`,
                                                     points: 3,
                                                     duration: 3600,
                                                   })));
  const attempts = Array.from(
      {length: 200},
      (_, index) => limiters[index % 2]
                        .consume(`player${Math.floor(index / 10)}`)
                        .then(
                            () => 'allowed',
                            (reason) => reason instanceof Error ? reason.message : 'limited'));
  const counts = {};
  for (const result of await Promise.all(attempts)) counts[result] = (counts[result] ?? 0) + 1;
  return counts;
}

// The queues have different tags, so each script is needed on several shards.
async function runBullMq() {
  const errors = [];
  const [producer, consumer] =
      await Promise.all(addresses.map((address) => connect(address, {maxRetriesPerRequest: null})));
  const runQueue = async (tag) => {
    const prefix = `{${tag}}:${runId}`;
    const queue = new Queue('rewards', {connection: producer, prefix});
    const events = new QueueEvents('rewards', {connection: consumer, prefix, lastEventId: '0'});
    const processJob = async (job) => {
      if (job.name === 'flaky' && job.attemptsMade === 0) throw new Error('first attempt');
      const childValues = Object.values(await job.getChildrenValues());
      return childValues.reduce((sum, value) => sum + value, job.data.gold);
    };
    const worker =
        new Worker('rewards', processJob, {connection: consumer, prefix, concurrency: 4});
    for (const emitter of [queue, events, worker])
      emitter.on('error', (error) => errors.push(error.message));
    const jobs = await queue.addBulk([
      {name: 'plain', data: {gold: 1}},
      {name: 'delayed', data: {gold: 2}, opts: {delay: 50}},
      {name: 'flaky', data: {gold: 3}, opts: {attempts: 2}},
    ]);
    const flow = await new FlowProducer({connection: producer, prefix}).add({
      name: 'parent',
      queueName: 'rewards',
      data: {gold: 1},
      children: [{name: 'child', queueName: 'rewards', data: {gold: 3}}],
    });
    return Promise.all([...jobs, flow.job].map((job) => job.waitUntilFinished(events)));
  };
  return {results: await Promise.all(['a', 'b', 'c'].map(runQueue)), errors};
}

async function runSessionStore() {
  const [writer, reader] = await Promise.all(addresses.map(
      async (address) => new RedisStore({client: await connect(address), prefix: `s${runId}:`})));
  await Promise.all(
      Array.from({length: 100}, (_, gold) => writer.set(`player${gold}`, {cookie: {}, gold})));
  const gold = (await reader.all()).reduce((sum, session) => sum + session.gold, 0);
  await reader.clear();
  return {gold, remainingCount: await writer.length()};
}

// Each trade locks two players, and then reads and writes their gold with separate requests.
async function runRedlock() {
  const getKey = (index) => `gold${runId}:${index % 3}`;
  const runTrades = async (address, offset) => {
    const client = await connect(address);
    const redlock = new Redlock([client], {retryCount: -1, retryDelay: 20, retryJitter: 20});
    for (let index = offset; index < offset + 9; ++index) {
      const keys = [getKey(index), getKey(index + 1)];
      const lock = await redlock.lock(keys.map((key) => `lock:${key}`), 600_000);
      for (const key of keys) await client.set(key, Number(await client.get(key)) + 1);
      await lock.unlock();
    }
    return client;
  };
  const [client] = await Promise.all(addresses.map(runTrades));
  return {gold: await client.mget([0, 1, 2].map(getKey))};
}

async function runColyseus() {
  // It logs its health check of an earlier run's process, and stdout must have only the result.
  console.debug = console.info = console.error;
  const [presence, otherPresence] =
      addresses.map((address) => new RedisPresence(`redis://${address}`));
  await matchMaker.setup(presence, new RedisDriver(`redis://${addresses[0]}`));
  const roomName = `arena${runId}`;
  matchMaker.defineRoomType(roomName, class extends Room {
    maxClients = 2;
    seatReservationTime = 600;
  });
  await matchMaker.accept();
  const roomIds = new Set();
  for (let index = 0; index < 6; ++index)
    roomIds.add((await matchMaker.joinOrCreate(roomName)).room.roomId);
  const sets = ['friends', 'online', 'ranked'].map((name) => `${name}${runId}`);
  for (const set of sets) await Promise.all([set, 'ann'].map((name) => presence.sadd(set, name)));
  return {roomCount: roomIds.size, common: await otherPresence.sinter(...sets)};
}

const scenarios = {
  'connect-redis': runSessionStore,
  'redlock': runRedlock,
  'colyseus': runColyseus,
  'socket.io': runSocketIo,
  'rate-limiter': runRateLimiter,
  'bullmq': runBullMq
};
console.log(JSON.stringify(await scenarios[library]()));
process.exit(0);
