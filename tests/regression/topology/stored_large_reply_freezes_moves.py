"""A slot move only delays the requests of its slots briefly, whatever replies the shard stores.

1. A router's client waits in BLPOP, the router is paused, and an element of 60 MiB arrives.
2. `reshard` moves slots while an endpoint's clients write small keys of all slots for 10 s.
Control: the element has 100 bytes.
"""

import contextlib
import itertools
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from regression.scenario import EXECUTABLE, IS_CONTROL, Connection, HealthyCluster, run_main
from regression.support.operator_helpers import (
    STANDALONE_ENDPOINT,
    call_checked,
    make_keys,
    start_process,
)

IS_SOAK = True
ROUTER_ADDRESS = "127.0.0.1:7994"
ELEMENT_BYTES = 100 if IS_CONTROL else 60 << 20


def write_keys_until(deadline, client_index):
    errors = []
    with contextlib.closing(Connection(STANDALONE_ENDPOINT, 30)) as client:
        for index in itertools.count():
            if time.monotonic() > deadline:
                return errors
            if (reply := client.call("SET", f"key:{client_index}:{index}", 1)) != "OK":
                errors.append(reply)


def main():
    with HealthyCluster(1, "--workers", 1, "--routers", "standalone") as cluster:
        [queue_key] = make_keys(range(100), 1, "queue")
        with contextlib.closing(Connection(ROUTER_ADDRESS, 30)) as consumer:
            consumer.send("BLPOP", queue_key, 0)
            time.sleep(0.5)
            cluster.run_local("pause", "router-c")
            call_checked(cluster.get_primary()["address"], "RPUSH", queue_key, "x" * ELEMENT_BYTES)
            time.sleep(2)
            deadline = time.monotonic() + 10
            arguments = ["cluster", "reshard", "--shards", 2, "--address", STANDALONE_ENDPOINT]
            with start_process(EXECUTABLE, *arguments, stdout=subprocess.DEVNULL):
                with ThreadPoolExecutor(4) as pool:
                    errors = sum(pool.map(write_keys_until, [deadline] * 4, range(4)), [])
            cluster.run_local("resume", "router-c")
    return not errors, f"expected no failed write; got {len(errors)}: {sorted(set(errors))[:2]}"


run_main(main)
