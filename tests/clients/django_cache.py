"""Uses Django's cache with keys of many shards, and prints the results as JSON.

usage: django_cache.py HOST:PORT
"""

import json
import os
import sys

from django.conf import settings
from django.core.cache import cache

backend = {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": f"redis://{sys.argv[1]}/0"}
settings.configure(CACHES={"default": backend | {"KEY_PREFIX": str(os.getpid())}})

players = {f"player{index}": {"gold": index} for index in range(200)}
cache.set_many(players, timeout=3600)
results = {"isEqual": cache.get_many([*players, "missing"]) == players}
results["deletedCount"] = cache.delete_many(list(players)[:150])
results["remainingCount"] = len(cache.keys("player*"))
results["patternCount"] = cache.delete_pattern("player*")
print(json.dumps(results))
