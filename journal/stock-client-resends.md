# Stock clients with default settings can apply a write twice (open)

**Found by** an independent model tester of clients.

## After the client's own node fails

redis-py and ioredis resend a write on a new connection. `clients/stock_client_applies_increment_twice` shows it.

No server can prevent this. Take two runs in which `INCR k` commits and the node fails before its reply leaves. In the first, the client resends it. In the second, the client reports the error, and the application sends a new `INCR k`, or another client does. The surviving nodes receive the same bytes on a new connection in both runs, and must apply them in the second. So they apply them in the first. Only an identity in the request, which is a token, or a client that does not resend tells the runs apart.

## A pipeline of `redis.asyncio`

If the first error of a pipeline is `CLUSTERDOWN`, the client resends every command whose result is an error or is falsy. That includes a write that got `UNCERTAIN`, and a successful write that returned 0. `clients/asyncio_pipeline_resends_uncertain_write` shows it.

A gateway could give a read an error that clients do not retry, if an uncertain write follows it on the same connection. That would pass the test and leave the bug: a pipeline has one connection for each shard, and the shard that refuses the read knows nothing of the write on another. The only complete remedy in the server is never to send `CLUSTERDOWN`. Every stock client needs that error to reload its topology and retry, so they would all fail requests in each failover.

## `redis.asyncio` in a resharding

A second independent model tester of clients found that version 7.4.0 calls `aclose()` after every fifth `MOVED` and after each `CLUSTERDOWN`. That closes the connections of all tasks, whose requests in flight are resent.
One resharding applied `INCR` twice for 36 to 40 of 40 tasks, without a fault or an error. `clients/asyncio_resends_write_in_resharding` shows it.

The resend arrives on a new connection, so the first argument applies, and a server cannot move a slot without `MOVED`.
With `reinitialize_steps=0`, that resharding had no resend and no error. With `retry` alone, it had no resend, but 490 calls failed.

## An error that redis-py does not retry

A trial build replaced `CLUSTERDOWN` with `UNAVAILABLE` for every connection whose library name starts with `redis-py`. These are single runs with version 7.4.0 and its defaults:

| Case | `CLUSTERDOWN` | `UNAVAILABLE` |
|---|---|---|
| `clients/asyncio_pipeline_resends_uncertain_write` | Applied twice | Applied once |
| `clients/asyncio_resends_write_in_resharding` | Applied twice | Applied twice, for 13 of 40 keys |
| 20 counters on a site address, whose site is isolated for 4 s | 40 calls fail | 1,246 calls fail, because the client no longer waits and retries |
| `tests/clients/test_keyless_handover.py`, a planned handover | Passes | Fails; redis-py reloads its topology after `CLUSTERDOWN`, and not after an unknown error |

So it cures one of three kinds of resend, and makes a default client worse off in an ordinary handover. It was not adopted.
The user flag `requiretoken` instead refuses every write to keys that could be applied twice, and `requirewatch` every writing transaction that has lost its watch. Neither can be the default, because a plain write or `MULTI` is the same bytes.
`test_security.py` tests both.

**Review.** An independent model reviewer agrees with the rejection: the trial removes one kind of resend, and an ordinary handover then fails. A variant for pipelines alone would not help,
because a shard cannot tell that its one command is part of a pipeline. The single runs suffice, since each result follows from the client's source.
`requiretoken` does not cover writes without keys, so a resent `FLUSHALL` can still delete a later write.

## What works

Tokens, and the [documented settings](../docs/developers/client-settings.md), which the tests run with pipelines too.

## Review

An independent model reviewer could not refute the first argument. A rule that matches requests by their bytes, address or timing drops a new `INCR`. Refusing every write that resembles a possibly unanswered one avoids the drop, but fails new writes, and no time limit covers a late resend.

The second argument is **refuted**. redis-py names itself with `CLIENT SETINFO`, so the other clients can keep `CLUSTERDOWN`, and its asyncio pipeline retries `TRYAGAIN` and `MOVED` for that command alone. With the client's parser changed to read `CLUSTERDOWN` as `TRYAGAIN`, the script's counter was 1 in 3 of 3 runs, and 2 without the change. No server fix was built. The client pauses for only about 0.4 s in all and reloads no topology, so a server would also have to hold or redirect the request. ioredis was not tried.

## Why `TRYAGAIN` was not adopted

The guarantees say that no client gets `TRYAGAIN`, and that a request without a primary gets `CLUSTERDOWN`. The source of redis-py 7.4 shows that the change could not be narrow:

- The synchronous and the asyncio client send the same library name, and a pipeline with one command for each shard looks like single commands.
- The pipeline repeats a `TRYAGAIN` or `MOVED` command alone. If that ends with `CLUSTERDOWN`, it resends the others after all.

So no redis-py program could ever get `CLUSTERDOWN`. It would get `ClusterError("TTL exhausted.")`, which does not say that nothing was executed, and its handler for `ClusterDownError` would no longer run.
`LOADING` counts as a connection error, and causes the same resend. With the documented errors, the resend arrives on a new connection, and the first argument applies.

ioredis resends a pipeline only if all its errors are equal, so never after `UNCERTAIN`. From its source, it also seemed to resend a successful transaction after `MOVED`. Running version 6.2.0 refuted that: `EXEC` does not count as a part of its transaction, so its success prevents the resend.
Three pipelines with a successful block, followed by a redirected block, `XREAD` or `BLPOP`, each applied once. `clients/ioredis_resends_successful_transaction` keeps the last as a passing test.

A second independent model reviewer read the pipelines of redis-py 7.4.0 and ioredis, and confirms what this section says of their retries. The verdict is a trade-off, not an impossibility:
an error that redis-py does not retry would stop the resend, and would break the handlers and automatic retries that the manual of 0.3.0 promises. The first argument holds without such a condition.
