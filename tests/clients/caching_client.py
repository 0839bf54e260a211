"""Works like caching_client.mjs, with the cache of redis-py."""

import sys
import time
from collections import Counter

from redis.cache import CacheConfig
from redis.cluster import RedisCluster


def main():
    address, read_count = sys.argv[1:]
    host, port = address.split(":")
    cluster = RedisCluster(host, int(port), protocol=3, cache_config=CacheConfig())
    counts = Counter()
    while True:
        value = int(cluster.get("counter"))
        counts[value] += 1
        if counts[value] == int(read_count):
            print(value, flush=True)
        time.sleep(0.001)


if __name__ == "__main__":
    main()
