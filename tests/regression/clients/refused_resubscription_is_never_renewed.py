"""After a partition of over 10 s, ioredis and redis-py never get another Pub/Sub message.

1. Both clients subscribe to a channel through site b's address.
2. Site b is isolated for 18 s, or for 3 s in the control. After 10 s the node closes its
   subscribers, accepts their new connections, and answers their SUBSCRIBE with CLUSTERDOWN.
3. After the partition, both must get a message within 20 s.
"""

import subprocess
import threading
import time

from regression.clients.client_helpers import get_site_address
from regression.clients.stock_clients import CLIENT_PYTHON, CLIENTS_DIRECTORY
from regression.scenario import IS_CONTROL, HealthyCluster, Router, poll_until, run_main, wait_until

IOREDIS_PROGRAM = """
import Redis from 'ioredis';
const client = new Redis.Cluster([process.argv[1]]).on('error', () => {});
client.on('message', (channel, message) => console.log(message));
await client.subscribe('news');
"""
REDIS_PY_PROGRAM = """
import sys, time, redis
client = redis.RedisCluster.from_url("redis://" + sys.argv[1], decode_responses=True)
subscriber = client.pubsub()
subscriber.subscribe(news=lambda message: print(message["data"], flush=True))
while True:
    try:
        subscriber.get_message(timeout=1)
    except redis.RedisError:
        time.sleep(0.1)
"""
COMMANDS = {
    "ioredis": ["node", "--input-type=module", "--eval", IOREDIS_PROGRAM],
    "redis-py": [CLIENT_PYTHON, "-B", "-c", REDIS_PY_PROGRAM],
}


def main():
    with HealthyCluster(1, "--workers", 1) as cluster:
        address, last_messages = get_site_address(cluster, "b"), {}
        processes = {
            name: subprocess.Popen(
                [*command, address], cwd=CLIENTS_DIRECTORY, stdout=subprocess.PIPE, text=True
            )
            for name, command in COMMANDS.items()
        }
        publisher = Router([cluster.address])

        def read_messages(name):
            for line in processes[name].stdout:
                last_messages[name] = line.strip()

        def reaches_all_clients(message):
            publisher.call("PUBLISH", "news", message)
            return last_messages == dict.fromkeys(COMMANDS, message)

        try:
            for name in COMMANDS:
                threading.Thread(target=read_messages, args=[name], daemon=True).start()
            wait_until(lambda: reaches_all_clients("before"), 30, "the subscriptions")
            cluster.run_local("isolate", "b")
            time.sleep(3 if IS_CONTROL else 18)
            cluster.run_local("heal")
            cluster.wait_until_healthy()
            has_recovered = poll_until(lambda: reaches_all_clients("after"), 20)
            return has_recovered, f"expected the last message 'after'; got {last_messages}"
        finally:
            for process in processes.values():
                process.kill()


run_main(main)
