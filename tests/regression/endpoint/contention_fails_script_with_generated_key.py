"""Contention must only delay a script across shards, and never fail it.

Eight clients run the usual script that takes an ID from a declared counter and stores a hash under
that ID. The control runs the same number of scripts from one client.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from regression.scenario import IS_CONTROL, Connection, ErrorReply, HealthyCluster, run_main
from regression.support.endpoint_helpers import CLUSTER_OPTIONS, get_endpoint

SCRIPT = """
local id = redis.call('INCR', KEYS[1])
redis.call('HSET', 'match:' .. id, 'winner', ARGV[1])
return id
"""
REQUEST_COUNT = 240
CLIENT_COUNT = 1 if IS_CONTROL else 8


def run_scripts(address):
    connection = Connection(address, 60)
    return [
        connection.call("EVAL", SCRIPT, 1, "next_match_id", "ada")
        for _ in range(REQUEST_COUNT // CLIENT_COUNT)
    ]


def main():
    with HealthyCluster(6, *CLUSTER_OPTIONS) as cluster:
        address = get_endpoint(cluster, "a", "standalone")
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            replies = sum(executor.map(run_scripts, [address] * CLIENT_COUNT), [])
    errors = Counter(reply for reply in replies if isinstance(reply, ErrorReply))
    return not errors, f"{errors.total()} of {len(replies)} scripts have failed: {dict(errors)}"


if __name__ == "__main__":
    run_main(main)
