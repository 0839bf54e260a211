"""With the settings documented as "never resends a write", a redis-py pipeline applies a write
twice.

1. redis-py connects to direct addresses as tests/clients/counter_client.py does in the mode
   at_most_once.
2. Eight threads each execute pipelines with one HINCRBY, with a new field in each call.
3. Three times, the traffic into the primary's site is dropped for 1.3 s. The control leaves that
   out.
4. No field may exceed 1.
"""

import json
import subprocess
import time

from regression.scenario import IS_CONTROL, Cluster, Router, SetupError, run_main
from regression.clients.stock_clients import CLIENT_PYTHON, CLIENTS_DIRECTORY


PROGRAM = """
import json, sys, threading, time
sys.path.insert(0, sys.argv[1])
from counter_client import connect_to_cluster

cluster = connect_to_cluster(sys.argv[2:], "at_most_once")
call_counts = {f"counter{index}": 0 for index in range(8)}
stop_event = threading.Event()

def run_counter(key):
    while not stop_event.is_set():
        call_counts[key] += 1
        try:
            cluster.pipeline().hincrby(key, call_counts[key], 1).execute()
        except Exception:
            time.sleep(0.02)

threads = [threading.Thread(target=run_counter, args=(key,)) for key in call_counts]
for thread in threads:
    thread.start()
print("ready", flush=True)
sys.stdin.read()
stop_event.set()
for thread in threads:
    thread.join()
print(json.dumps(call_counts))
"""


def main():
    with Cluster(1, "--workers", 1) as cluster:
        cluster.wait_until_healthy()
        addresses = [node["address"] for node in cluster.get_nodes(role="data")]
        client = subprocess.Popen(
            [CLIENT_PYTHON, "-B", "-c", PROGRAM, CLIENTS_DIRECTORY, *addresses],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        if client.stdout.readline() != "ready\n":
            raise SetupError("the client has not connected")
        for _ in range(3):
            time.sleep(1.5)
            site = cluster.get_nodes(name=cluster.get_primary()["node"])[0]["site"]
            if not IS_CONTROL:
                cluster.run_local("isolate", site, "--direction", "inbound")
            time.sleep(1.3)
            cluster.run_local("heal")
            cluster.wait_until_healthy()
        call_counts = json.loads(client.communicate(timeout=60)[0])
        router = Router(addresses)
        repeated_count = sum(
            value != "1" for key in call_counts for value in router.call("HVALS", key)
        )
        return (
            repeated_count == 0,
            (
                f"expected each of {sum(call_counts.values())} calls applied at most once; "
                f"{repeated_count} were applied twice"
            ),
        )


run_main(main)
