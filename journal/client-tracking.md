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
it cannot see a script's undeclared keys.

At first a gateway also ignored `NOLOOP`, because a replayed write seemed to have no author. But its receipt names the session. While any client of a port tracks keys,
the copy now applies records one at a time, and attributes each one's changes to that session. The sequence number tells a client from an earlier one with the same index.
A gateway that is itself the primary applies no receipts, so there the forwarded client names its gateway's client.

## Order

- A changed key is queued with the last LSN, and looked up only when that has committed. A lookup at execution would miss readers of the committed version.
- The shard's gated actions were not used. They drop an action whose record times out, although the record can still commit. The registry polls the commit
  position every 250 us while changes are queued.
- An invalidation waits behind every unanswered request of its connection. A blocked client gets it at once, and again after the reply.
- A gateway learns of a write after its reply has left. So a connection's own write invalidates its registered keys when it is dispatched, which reveals nothing.
- Every event after which `WATCH` fails also invalidates all keys.

The table is one B-tree of (key, client) pairs: it never rehashes on the worker, and a hot key with many clients needs no second container.
While no client tracks, the observer is not installed, and a request pays two tests of a null pointer.

## Bugs where tracking meets other mechanisms

The first tests ran tracking alone, with one client and unlimited memory. An independent check combined it with tokens and budgets.

| Input | Result | Fix |
|---|---|---|
| `CLIENT CACHING YES` or `CLIENT TRACKING ON` inside `MULTI`; a read within `IDEMPOTENT` | The read was never invalidated. | The tracker looks into both. A block that enables tracking has read before any tracker existed, so all keys are invalidated after it. |
| A write within `IDEMPOTENT`; `FLUSHALL` | The reply preceded the own invalidation. | The same unwrapping |
| Tracked reads on eight ports, with `max_memory` 192 MiB | 233 MiB, and `OOM` for other clients | The table is a reservation of the memory budget, and shrinks when that does. |
| 800 `BCAST` clients and an `MSET` of 9,000 keys | 863 MiB, and a stall of 1.4 s | Messages are built for one client at a time, and beyond a bound on keys times clients they invalidate everything. |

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

redis-py refuses its cache unless `HELLO` reports Redis 7.4. [go-and-java-clients.md](go-and-java-clients.md) says why it now does, and has a later run of rueidis.
