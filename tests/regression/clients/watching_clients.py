"""Lets stock clients subtract from a watched balance after another client has added to it."""

import json
import subprocess

from regression.clients.client_helpers import check_reply, get_site_address, hand_over_shard
from regression.clients.stock_clients import CLIENT_PYTHON, CLIENTS_DIRECTORY
from regression.scenario import IS_CONTROL, HealthyCluster, Router, SetupError, run_keelkv

NODE_PROGRAM = """
import Redis from 'ioredis';
import {once} from 'node:events';
const [, host, portText, key] = process.argv.slice(1);
const addresses = [{host, port: Number(portText)}];
const client = new Redis.Cluster(
    addresses, {retryDelayOnFailover: 0, redisOptions: {autoResendUnfulfilledCommands: false}});
await client.watch([key]);
const balance = String(Number(await client.get(key)) - 10);
console.log('ready');
await once(process.stdin, 'data');
const reply = client.multi().set(key, balance).exec();
console.log(JSON.stringify(await reply.catch(String)));
process.exit();
"""
PYTHON_PROGRAM = """
import json, sys, redis
from redis.backoff import NoBackoff
from redis.exceptions import ClusterDownError, MovedError
from redis.retry import Retry
name, host, port, key = sys.argv[1:]
redis.cluster.ClusterPipeline.ERRORS_ALLOW_RETRY = (MovedError, ClusterDownError)
options = {"retry": Retry(NoBackoff(), 0)} if name == "redis-py" else {}
client = redis.RedisCluster(host, int(port), **options)
with client.pipeline(transaction=True) as transaction:
    transaction.watch(key)
    balance = int(transaction.get(key)) - 10
    print("ready", flush=True)
    input()
    if name == "redis-py-default":
        transaction.get(key + ":other")
    transaction.multi()
    transaction.set(key, balance)
    try:
        print(json.dumps(repr(transaction.execute())), flush=True)
    except Exception as error:
        print(json.dumps(repr(error)), flush=True)
"""
NODE_COMMAND = ["node", "--input-type=module", "--eval", NODE_PROGRAM]
PYTHON_COMMAND = [CLIENT_PYTHON, "-B", "-c", PYTHON_PROGRAM]
# GLIDE is omitted, because its periodic topology refresh can lose the watch at any time.
COMMANDS = {
    "ioredis": NODE_COMMAND,
    "redis-py": PYTHON_COMMAND,
    "redis-py-default": PYTHON_COMMAND,
}
SETTINGS = ["--set", "log.lease_duration=5s", "--set", "server.write_timeout=20s"]


def run_watching_clients(client_names, is_resharding):
    """A handover, or a resharding behind a site address, separates WATCH and GET from MULTI."""
    with HealthyCluster(1, "--workers", 1, *SETTINGS) as cluster:
        primary = cluster.get_primary()
        address = get_site_address(cluster, "b") if is_resharding else primary["address"]
        router, processes, results = Router(cluster.get_addresses(), 30), {}, {}
        try:
            for name in client_names:
                router.call("SET", f"{{a}}{name}", 100)
                processes[name] = subprocess.Popen(
                    [*COMMANDS[name], name, *address.split(":"), f"{{a}}{name}"],
                    cwd=CLIENTS_DIRECTORY,
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    text=True,
                )
            if any(process.stdout.readline() != "ready\n" for process in processes.values()):
                raise SetupError("a client did not start")
            if is_resharding and not IS_CONTROL:
                run_keelkv("cluster", "reshard", "--address", cluster.address, "--shards", 2)
            elif not IS_CONTROL:
                hand_over_shard(cluster, "data-c1" if primary["node"] == "data-b1" else "data-b1")
            for name, process in processes.items():
                check_reply(router.call("INCRBY", f"{{a}}{name}", 1000), 1100)
                reply = json.loads(process.communicate("\n", timeout=60)[0])
                results[name] = (reply, router.call("GET", f"{{a}}{name}"))
        finally:
            for process in processes.values():
                process.kill()
    return (
        all(balance == "1100" for _, balance in results.values()),
        f"expected each balance to stay 1100; (EXEC reply, balance) by client: {results}",
    )
