"""Calls redis-py's commands without keys, each as a client's first command after a handover.

The argument is the cluster's address. Prints a line once the clients have connected, and continues
when standard input closes.
"""

import sys

from redis.cluster import RedisCluster

KEYS = {f"key{index}" for index in range(200)}
LIBRARY = "#!lua name=game\nredis.register_function('answer', function() return 42 end)"


def connect_to_cluster():
    host, port = sys.argv[1].split(":")
    client = RedisCluster(host=host, port=int(port), decode_responses=True)
    client.ping(target_nodes=RedisCluster.PRIMARIES)
    return client


def main():
    checker, *clients = [connect_to_cluster() for _ in range(9)]
    for key in KEYS:
        checker.set(key, 1)
    started_scan = clients.pop().scan_iter(count=10)
    first_key = next(started_scan)
    print("connected", flush=True)
    sys.stdin.read()

    assert set(clients.pop().scan_iter()) == KEYS
    assert {first_key, *started_scan} == KEYS
    assert set(clients.pop().keys(target_nodes=RedisCluster.PRIMARIES)) == KEYS
    assert clients.pop().dbsize(target_nodes=RedisCluster.PRIMARIES) == len(KEYS)
    assert clients.pop().randomkey() in KEYS
    sha = clients.pop().script_load("return 7")
    clients.pop().function_load(LIBRARY)
    assert {(checker.evalsha(sha, 1, key), checker.fcall("answer", 1, key)) for key in KEYS} == {
        (7, 42)
    }
    clients.pop().flushall()
    assert not any(checker.exists(key) for key in KEYS)


if __name__ == "__main__":
    main()
