"""Increments counters through redis-py's RedisCluster, one thread per counter.

The argument is a JSON object with "addresses", "keys" and "mode":

    default       the client's default settings
    site          the settings for a failure of a node in the client's own site
    at_most_once  the settings that never resend a write
    tokens        settings that resend, with an idempotency token on each increment

Each line of standard input sets the number of acknowledged increments that every counter stops at.
The counters are printed as a line of JSON every 50 ms, until standard input closes.
"""

import copy
import json
import logging
import os
import sys
import threading
import time
from types import SimpleNamespace

import redis
from redis.backoff import NoBackoff
from redis.cluster import ClusterNode, ClusterPipeline, RedisCluster
from redis.exceptions import ClusterDownError, MovedError
from redis.retry import Retry

from mixed_workloads import MixedClients

TIMEOUT_S = 1
POLL_INTERVAL_S = 0.02
REPORT_INTERVAL_S = 0.05
IS_DEBIAN_VERSION = redis.VERSION < (5,)


class AtMostOnceCluster(RedisCluster):
    """Debian's redis-py 4.3 has no setting that keeps it from resending a command."""

    RedisClusterRequestTTL = 1
    ERRORS_ALLOW_RETRY = ()

    def execute_command(self, *arguments, **options):
        try:
            return super().execute_command(*arguments, **options)
        except redis.exceptions.ClusterError:
            self.nodes_manager.initialize()
            raise


def connect_to_cluster(addresses, mode):
    nodes = [ClusterNode(host, int(port)) for host, port in (item.split(":") for item in addresses)]
    options = {}
    if mode == "site":
        options.update(dynamic_startup_nodes=False)
    elif mode != "default":
        options.update(socket_timeout=TIMEOUT_S, socket_connect_timeout=TIMEOUT_S)
    if mode == "at_most_once":
        options.update(retry=Retry(NoBackoff(), 0))
        ClusterPipeline.ERRORS_ALLOW_RETRY = (MovedError, ClusterDownError)
        if IS_DEBIAN_VERSION:
            return AtMostOnceCluster(startup_nodes=nodes, decode_responses=True, **options)
    return RedisCluster(startup_nodes=nodes, decode_responses=True, **options)


def check_game_commands(cluster):
    assert cluster.set("session:1", "state", ex=60) and cluster.ttl("session:1") > 0
    assert cluster.hincrby("inventory:1", "gold", 5) == 5
    assert cluster.hgetall("inventory:1") == {"gold": "5"}
    assert cluster.zadd("board", {"ada": 2, "bob": 1}) == 2
    assert cluster.zrevrange("board", 0, 0, withscores=True) == [("ada", 2)]
    assert cluster.eval("return redis.call('GET', KEYS[1])", 1, "session:1") == "state"
    pipeline = cluster.pipeline()
    assert pipeline.get("session:1").zrevrank("board", "bob").execute() == ["state", 1]


def send_increment(cluster, counter, uses_tokens):
    key = counter["key"]
    if not uses_tokens:
        return cluster.incr(key)
    token = f"{{{key}}}:{counter['acknowledged']}"
    return cluster.execute_command("IDEMPOTENT", token, "INCR", key)


def run_counter(cluster, counter, uses_tokens, state):
    while True:
        counter["is_idle"] = counter["acknowledged"] >= state["limit"]
        if counter["is_idle"]:
            time.sleep(POLL_INTERVAL_S)
            continue
        start_time = time.monotonic()
        try:
            value = send_increment(cluster, counter, uses_tokens)
            counter.update(value=value, acknowledged=counter["acknowledged"] + 1)
        except Exception as error:
            counter["failed"] += 1
            counter["last_error"] = f"{type(error).__name__}: {error}"
            time.sleep(POLL_INTERVAL_S)
        counter["max_wait_ms"] = max(counter["max_wait_ms"], 1000 * (time.monotonic() - start_time))


def print_counters(counters):
    while True:
        print(json.dumps(counters), flush=True)
        time.sleep(REPORT_INTERVAL_S)


def main():
    if IS_DEBIAN_VERSION:
        # redis-py 4.3 logs a traceback for each redirect. To reconnect to a seed, it also makes a
        # deep copy of options that contain a lock, which always fails.
        logging.disable()
        redis.cluster.copy = SimpleNamespace(deepcopy=copy.copy)
    arguments = json.loads(sys.argv[1])
    if arguments["client"] == "mixed-python":
        cluster = MixedClients(arguments["addresses"][0])
    else:
        cluster = connect_to_cluster(arguments["addresses"], arguments["mode"])
        check_game_commands(cluster)
    counters = [
        {"key": key, "acknowledged": 0, "failed": 0, "value": 0, "max_wait_ms": 0, "is_idle": True}
        for key in arguments["keys"]
    ]
    state = {"limit": 0}
    for counter in counters:
        uses_tokens = arguments["mode"] == "tokens"
        threading.Thread(target=run_counter, args=(cluster, counter, uses_tokens, state)).start()
    threading.Thread(target=print_counters, args=(counters,)).start()
    for line in sys.stdin:
        state["limit"] = int(line)
    os._exit(0)


if __name__ == "__main__":
    main()
