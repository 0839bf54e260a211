"""A script is atomic, also if its user is deleted while it runs.

An endpoint's client runs a script that debits one key, works for 0.6 s while it reads `TIME`, and
credits another key. `ACL DELUSER` arrives meanwhile. Both keys or neither must have changed.
Control: `CLIENT KILL USER` replaces `ACL DELUSER`.
"""

import contextlib
import time

from regression.scenario import IS_CONTROL, Connection, HealthyCluster, run_main
from regression.support.operator_helpers import STANDALONE_ENDPOINT, call_checked

IS_SOAK = True
KEYS = ["{tag}source", "{tag}destination"]
SCRIPT = """
local function read_time() local time = redis.call('TIME') return time[1] + time[2] / 1e6 end
redis.call('DECRBY', KEYS[1], 10)
local deadline = read_time() + 0.6
while read_time() < deadline do end
return redis.call('INCRBY', KEYS[2], 10)
"""
REVOCATION = ("CLIENT", "KILL", "USER", "worker") if IS_CONTROL else ("ACL", "DELUSER", "worker")


def main():
    results = []
    with HealthyCluster(1, "--workers", 1):
        address = STANDALONE_ENDPOINT
        for _ in range(4):
            call_checked(address, "MSET", KEYS[0], 100, KEYS[1], 100)
            call_checked(address, "ACL", "SETUSER", "worker", "on", ">password", "~*", "+@all")
            with contextlib.closing(Connection(address, 10)) as client:
                client.call("AUTH", "worker", "password")
                client.send("EVAL", SCRIPT, 2, *KEYS)
                time.sleep(0.1)
                call_checked(address, *REVOCATION)
                reply = client.receive()
            results.append((call_checked(address, "MGET", *KEYS), str(reply)[:30]))
    is_atomic = all(sum(map(int, values)) == 200 for values, _ in results)
    return is_atomic, f"expected sums of 200; got {results}"


run_main(main)
