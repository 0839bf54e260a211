"""A former gateway keeps its subscribers, so GLIDE later receives no message for about 30 s.

1. An idle GLIDE client subscribes to a channel and 8 shard channels through site b's addresses.
   The control uses direct addresses.
2. data-b1 gets SIGTERM and is started again. The client has subscribed in another site meanwhile.
3. For the next 90 s the cluster is healthy, so no channel may be silent for 10 s.
"""

import signal
import subprocess
import threading
import time

from regression.clients.client_helpers import get_site_addresses, hand_over_shard, send_signal
from regression.clients.stock_clients import CLIENTS_DIRECTORY
from regression.scenario import IS_CONTROL, Cluster, Router, run_main, wait_until

PROGRAM = """
import {GlideClusterClient, GlideClusterClientConfiguration, Logger} from '@valkey/valkey-glide';
Logger.init('off');
const {Exact, Sharded} = GlideClusterClientConfiguration.PubSubChannelModes;
await GlideClusterClient.createClient({
  addresses: process.argv.slice(1).map((text) => ({host: '127.0.0.1', port: +text.split(':')[1]})),
  requestTimeout: 1000,
  pubsubSubscriptions: {
    channelsAndPatterns:
        {[Exact]: new Set(['PUBLISH']), [Sharded]: new Set(['SPUBLISH', ...'abcdefg'])},
    callback: (message) => console.log(String(message.channel)),
  },
});
setInterval(() => {}, 1000);
"""
COMMANDS = ("PUBLISH", "SPUBLISH")
MAX_SILENCE_S = 10


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-b1")
        direct_addresses = cluster.get_addresses()
        addresses = direct_addresses if IS_CONTROL else get_site_addresses(cluster, "b")
        client = subprocess.Popen(
            ["node", "--input-type=module", "-e", PROGRAM, *addresses],
            cwd=CLIENTS_DIRECTORY,
            stdout=subprocess.PIPE,
            text=True,
        )
        receive_times = {}
        publisher = Router(direct_addresses[1:])

        def read_messages():
            for line in client.stdout:
                receive_times[line.strip()] = time.monotonic()

        def measure_silence_s():
            for command in COMMANDS:
                publisher.call(command, command, "message")
            time.sleep(0.1)
            return time.monotonic() - min(receive_times.get(command, 0) for command in COMMANDS)

        threading.Thread(target=read_messages, daemon=True).start()
        wait_until(lambda: measure_silence_s() < 1, 30, "the first messages")
        send_signal(cluster, "data-b1", signal.SIGTERM)
        time.sleep(8)
        wait_until(lambda: measure_silence_s() < 1, 60, "messages through another site")
        cluster.run_local("start", "data-b1")
        cluster.wait_until_healthy()
        end_time, silence_s = time.monotonic() + 90, 0
        while time.monotonic() < end_time and silence_s < MAX_SILENCE_S:
            silence_s = max(silence_s, measure_silence_s())
        client.kill()
        return (
            silence_s < MAX_SILENCE_S,
            f"expected under {MAX_SILENCE_S} s without a message; got {silence_s:.1f} s",
        )


run_main(main)
