# Bug: redis-py with its cache hung after one MOVED

**Found by** an independent model tester of stock clients.

**Symptom.** With the documented `protocol=3, cache_config=CacheConfig()`, a `GET` never returned after a handover or a resharding.

**Cause.** redis-py 7.4.0 marks a cache entry as in progress, and keeps that mark after an error reply. Its retry then sends nothing, and waits for a reply.
Release 0.3.0 was safe, because redis-py refuses to cache below Redis 7.4. A later change [raised the version in `HELLO`](go-and-java-clients.md#the-version-in-hello) to pass that check.

**Fix.** `HELLO` reports 7.2.4 again. A server cannot avoid `MOVED`. Recommending `socket_timeout` was rejected, because a client without it would still hang.

**Tests.** `test_redis_py_refuses_to_cache` replaces the test of that cache.

**Cost.** redis-py has no client-side cache, as in 0.3.0.
