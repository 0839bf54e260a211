"""During a planned stop of its gateway, node-redis fails every request for the shard's last slot.

1. node-redis with its defaults increments a key of slot 16383 through site b's address.
   The control uses a key of slot 100.
2. data-b1 gets SIGTERM.
3. No request may fail.
"""

import binascii
import itertools
import signal
import time

from regression.clients.client_helpers import get_site_addresses, hand_over_shard, send_signal
from regression.scenario import IS_CONTROL, Cluster, run_main
from regression.clients.stock_clients import CounterClient


def find_key(slot):
    keys = (f"counter:{index}" for index in itertools.count())
    return next(key for key in keys if binascii.crc_hqx(key.encode(), 0) % 16384 == slot)


def main():
    with Cluster(1, "--workers", 1) as cluster:
        hand_over_shard(cluster, "data-a1")
        keys = [find_key(100 if IS_CONTROL else 16383)]
        with CounterClient("node-redis", get_site_addresses(cluster, "b"), keys) as client:
            send_signal(cluster, "data-b1", signal.SIGTERM)
            time.sleep(3)
            has_recovered = client.wait_for_progress(20)
            return (
                has_recovered and client.count_failures() == 0,
                (
                    f"expected no failed request; got {client.count_failures()}, last error:"
                    f" {client.get_last_error()}, recovered: {has_recovered}"
                ),
            )


run_main(main)
