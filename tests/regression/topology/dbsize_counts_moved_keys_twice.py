"""Sent to every primary within 250 ms, DBSIZE counts each key once, or a shard returns an error.

1. Store 4,000 keys, and reshard between 2 and 4 shards again and again. Nothing fails. The control
   does not reshard.
2. Every 0.3 to 0.6 s, fetch the topology and send DBSIZE to each primary, one after another, in
   random order.
3. If the last one was sent within 100 ms and none failed, the sum must be 4,000. This repeats for
   up to 150 s.
"""

import itertools
import random
import threading
import time

from regression.topology.deployment import Deployment, get_slot
from regression.scenario import IS_CONTROL, Connection, run_main


KEY_COUNT = 4000


def main():
    with Deployment(2, "--site-delay-ms", 3) as cluster:
        connections = [Connection(cluster.get_primary(index)["address"]) for index in range(2)]
        keys = [f"player:{index}" for index in range(KEY_COUNT)]
        for key in keys:
            connections[get_slot(key) // 8192].send("SET", key, 1)
        assert {connections[get_slot(key) // 8192].receive() for key in keys} == {"OK"}
        is_finished = threading.Event()

        def reshard_repeatedly():
            for shard_count in itertools.cycle((4, 2)):
                cluster.run_command("reshard", "--shards", shard_count, "--timeout", 0, check=False)
                while cluster.get_cluster_status()["cluster"]["slots_to_move"] > 1024:
                    if is_finished.wait(0.1):
                        return

        resharder = threading.Thread(target=reshard_repeatedly, daemon=True)
        if not IS_CONTROL:
            resharder.start()
        deadline, round_count = time.monotonic() + (15 if IS_CONTROL else 150), 0
        try:
            while time.monotonic() < deadline:
                time.sleep(random.uniform(0.3, 0.6))
                start_time = time.monotonic()
                ports = list({entry[2][1] for entry in connections[0].call("CLUSTER", "SLOTS")})
                counts = []
                for port in random.sample(ports, len(ports)):
                    connection = Connection(f"127.0.0.1:{port}")
                    connection.send("DBSIZE")
                    send_time = time.monotonic()
                    counts.append(connection.receive())
                    connection.close()
                if send_time - start_time > 0.1 or not all(
                    isinstance(count, int) for count in counts
                ):
                    continue
                round_count += 1
                if sum(counts) != KEY_COUNT:
                    return (
                        False,
                        (
                            f"expected {KEY_COUNT} keys or an error; round {round_count} got"
                            f" {counts} = {sum(counts)}. The last DBSIZE was sent after"
                            f" {1000 * (send_time - start_time):.0f} ms, and answered after"
                            f" {1000 * (time.monotonic() - start_time):.0f} ms"
                        ),
                    )
        finally:
            is_finished.set()
            if resharder.is_alive():
                resharder.join()
        return True, f"all {round_count} rounds counted {KEY_COUNT} keys"


run_main(main)
