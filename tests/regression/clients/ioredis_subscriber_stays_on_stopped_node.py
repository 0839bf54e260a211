"""An idle ioredis subscriber gets no message while the only data node of its site is stopped.

1. ioredis gets site b's addresses on all three data nodes as seeds, and subscribes to a channel.
   The control uses direct addresses.
2. Site b's data node stops on SIGTERM.
3. The client must get a message within 20 s.
"""

import signal
import subprocess
import threading

from regression.clients.client_helpers import get_site_addresses, send_signal
from regression.clients.stock_clients import CLIENTS_DIRECTORY
from regression.scenario import IS_CONTROL, HealthyCluster, Router, poll_until, run_main, wait_until

KNOWN_ISSUE = "an ioredis client that only subscribes never refreshes its topology"
IS_RACE_DEPENDENT = True
PROGRAM = """
import Redis from 'ioredis';
const client = new Redis.Cluster(process.argv.slice(1)).on('error', () => {});
client.on('message', (channel, message) => console.log(message));
await client.subscribe('news');
"""


def main():
    with HealthyCluster(2, "--workers", 1) as cluster:
        seeds = cluster.get_addresses() if IS_CONTROL else get_site_addresses(cluster, "b")
        process = subprocess.Popen(
            ["node", "--input-type=module", "--eval", PROGRAM, *seeds],
            cwd=CLIENTS_DIRECTORY,
            stdout=subprocess.PIPE,
            text=True,
        )
        publisher, messages = Router([cluster.address]), set()

        def read_messages():
            for line in process.stdout:
                messages.add(line.strip())

        def reaches_client(message):
            publisher.call("PUBLISH", "news", message)
            return message in messages

        try:
            threading.Thread(target=read_messages, daemon=True).start()
            wait_until(lambda: reaches_client("before"), 30, "the subscription")
            send_signal(cluster, "data-b1", signal.SIGTERM)
            wait_until(lambda: cluster.get_nodes(name="data-b1", pid=None), 90, "the stop")
            has_recovered = poll_until(lambda: reaches_client("after"), 20)
            return has_recovered, f"expected the message 'after'; got {sorted(messages)}"
        finally:
            process.kill()


run_main(main)
