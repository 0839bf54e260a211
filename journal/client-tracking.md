# Client-side caching

## Problem

rueidis sends `CLIENT TRACKING` by default, so it could not connect. Valkey invalidates a key when a write executes. That is wrong here in three ways:

1. The write may never commit, and the message would reveal it.
2. Until the commit, a read gets the key's committed version. A client that reads again after an early invalidation would cache the old value for good.
3. A reply can come later than an invalidation that concerns it: from a fork, or from the primary through a gateway.

## Where the state lives

The options were compared by reasoning.

| Option | Why not |
|---|---|
| On the primary, with invalidations on the forwarding stream | It needs new messages and a second path for replica reads, and every new stream loses the table. |
| **On the port that owns the connection** | Chosen. Every copy already reports its changes to one observer, whether it executes or replays them. |

A request registers its declared keys before it executes or is forwarded. So a gateway needs nothing from the primary. The price is that
it cannot see a script's undeclared keys, or know which replayed write is a client's own for `NOLOOP`.

## Order

- A changed key is queued with the last LSN, and looked up only when that has committed. A lookup at execution would miss readers of the committed version.
- The shard's gated actions were not used. They drop an action whose record times out, although the record can still commit. The registry polls the commit
  position every 250 us while changes are queued.
- An invalidation waits behind every unanswered request of its connection. A blocked client gets it at once, and again after the reply.
- A gateway learns of a write after its reply has left. So a connection's own write invalidates its registered keys when it is dispatched, which reveals nothing.
- Every event after which `WATCH` fails also invalidates all keys.

The table is one B-tree of (key, client) pairs: it never rehashes on the worker, and a hot key with many clients needs no second container.
While no client tracks, the observer is not installed, and a request pays two tests of a null pointer.

## Checks

`tests/integration/test_client_tracking.py` runs the same scenarios on Valkey 9.1, a primary and a gateway. Its checks of the order fail with the
deliberate bugs `bug_invalidate_before_commit` and `bug_invalidate_before_reply`.

Debian 12 packages no current Go or Java client, so rueidis 1.0.81 ran once, with its defaults, on a busy 32-core machine. One client wrote 600 times, and another
read each value through its cache until it was current, and then ten times more.

| Address | Fault | Cache hits of 6,000 | Longest time from a write's reply to its value |
|---|---|--:|--:|
| Direct | None | 5,999 | 10 ms |
| Site | None | 5,993 | 17 ms |
| Direct | A data node is killed | 5,998 | 5 ms |
| Site | Another site's data node is killed | 5,993 | 12 ms |

redis-py refuses its cache unless `HELLO` reports Redis 7.4. The reported version stays at Valkey's 7.2.4, because clients select other features by it too.
