# Commands without keys on the endpoints

A client of a site address sends `DBSIZE`, `SCAN` or `FLUSHALL` to each shard itself. Moves then have to wait for it, and it still gets errors or
[misses keys](keyless-commands-miss-slot-moves.md). An endpoint presents one server, so it must give the whole answer.
[The manual](../docs/contributors/cluster-commands.md) describes the result. This entry has the choices.

## Covering the slots

| Option | Verdict |
|---|---|
| One request for each shard, guarded by timing as on site addresses | Rejected. It gives errors during a resharding, and each reader delays a move by up to 5 s. |
| A slot range in the stream's protocol. The shard refuses a range that it does not own whole, and the channel splits it. | This was the first design, and its interface was written. It needs ranges in frames, redirections and receipts, and a rule for the receipt of a range that a move has split. |
| **A request for one slot that names further slots. The shard covers those that it serves, and reports them.** | Chosen. Streams, resends and receipts know only single slots. A frozen slot is simply left for the next request. |

The chosen form also gives paging: `KEYS` reports fewer slots than it was asked for, so it never leaves the worker and never pauses a shard.

A scoped flush uses the existing effect that clears a range of tables. Flushing everything that the shard serves would have been simpler, but a slot that moves from
a flushed shard to an unflushed one would be flushed twice, and lose a write in between. `FlushCoversEachSlotOnceWhileSlotsMove` writes to each slot range as soon as it is flushed.

## Scripts

| Option | Verdict |
|---|---|
| `EVAL` stores a new script on every shard | Rejected. A client that generates scripts would write to all shards for each call, and one failed shard would delay it. |
| Retry after `NOSCRIPT` | Rejected. Later requests of the pipeline have executed by then, and a block cannot be repeated. |
| Rewrite `EVALSHA` to `EVAL` | Rejected. Only the endpoint that saw the source could do it, and each call would carry the source. |
| **Verify each pair of shard and SHA once for each worker, and copy the script if it is missing** | Chosen. A call then costs one lookup in a hash set. |

Because of that copy, `SCRIPT LOAD` succeeds while a shard is down. The first plan let only `NOSCRIPT` correct the set of verified pairs. Then `SCRIPT FLUSH`, `EVAL` and `EVALSHA` on another shard
would fail once for each worker, so `SCRIPT FLUSH` also clears the sets of all nodes.

## Functions

Two concurrent `FUNCTION LOAD REPLACE` can reach the shards in different orders. Copying the first shard's whole set of libraries would fix that, but would delete libraries that clients
have loaded on single shards, and sends quadratic bytes. Instead the shard of slot 0 gives each change a time, and the latest one wins, as it already does when slots move.
`LibraryChangesHaveOneResultInEveryOrder` tries all 120 orders of five changes. The change is not atomic: a caller can see the new version on one shard and then the old one on another, until the command has returned.

## Routers

All requests of one routed command have its stamp, which caused two problems.

- The receipt of a copied script has the stamp and the slot of the `EVALSHA` that needs it, so a resend would have got the SHA as its result. This was found by reading. `SCRIPT LOAD` now has no receipt.
- With the pipeline `KEYS`, `SET` and lost replies, the resent `KEYS` returned the key of the later `SET`. The channel did not count the combined reply among those that the router must acknowledge before a write.
  It does now, which costs such a write one round trip to the router. The test is `test_read_of_all_shards_whose_reply_is_lost_precedes_the_next_write`.

A resent flush gets `UNCERTAIN`. An exact answer needs the receipts of all first slots that the other endpoint may have chosen, and the command is rare.

## Time

These are medians in milliseconds, from one connection to a cluster endpoint of a local cluster, with 1 ms between sites and 2 workers on each node. The control is one Valkey 9.1 on the same machine.
That machine had a load of 60 to 170 on 32 cores, so only large ratios count.

| Command | Keys | 3 shards | 64 shards | Valkey |
|---|---|---|---|---|
| `DBSIZE` | 100 | 2.7 | 3.5 | 0.02 |
| | 2,000,000 | 2.8 | 3.3 | 0.02 |
| `KEYS *` | 100 | 4.4 | 3.5 | 0.04 |
| | 200,000 | 67 | 13 | 47 |
| | 2,000,000 | 690 | 120 | 280 |
| A whole scan with `COUNT 1000` | 2,000,000 | 4,100 | 4,400 | 540 |
| `FLUSHALL`, once | 2,000,000 | 36 | 37 | |
| `CLIENT LIST` of 5,000 clients | | 15 | 25 | 10 |
| `INFO`, repeated at once | | 10 | 11 | 0.04 |
| `INFO` from 5,000 clients at once, in all | | 270 | 290 | 360 |

The worst gap was `SCAN` with its default `COUNT` of 10, because two thirds of the pages come from another site. Three changes address it. These figures are for 64 shards.

| Change | Case | Before | After | Valkey |
|---|---|---|---|---|
| The default `COUNT` is 250 | A whole scan of 200,000 keys | 20,000 pages | 800 pages, 1,900 ms | 460 ms |
| A page examines up to 2,048 keys to fill its `COUNT` with matches | The same with a `MATCH` that finds nothing | 37,000 ms | 260 ms, together with the new default | 370 ms |
| Ranges that are requested in advance share a budget of keys. Before, a large `COUNT` made them sequential. | `COUNT 1000000000` on 100 keys | 122 ms | 4.8 ms | 0.03 ms |

An explicit small `COUNT` without a filter is respected, because applications use it as a page size, and stays at one round trip for each page. Reading ahead on the connection would hide that, and was not built.

## INFO

ioredis sends `INFO` at each connect. The status that nodes already exchange lacks most fields, and only observers get its changes. A cached report would make `INFO` omit a client that has just connected.
So each request waits for a round that starts after its arrival, and shares it with the others that wait. The 10 ms between rounds bound the cost for the workers of all nodes, and are the latency of a client that repeats `INFO` without a pause.
The three counts that take time in proportion to the number of blocked and watching clients are left out of the default reply.
