# The front of a transaction across shards

## Problem

An endpoint's channel sent each request to one shard, and took replies in order. A transaction needs several requests whose replies arrive in any order, retries, and messages that outlive the connection.
It must not slow a request of one slot, nor weaken the routers' exactly-once rules. [The contributors' page](../docs/contributors/transactions.md) describes the result.

The figures are from a local cluster of 16 shards with 1 ms between sites, on a machine with a load average of 70 to 120. Only their ratios and the counts mean much.

## Where the messages go

| Option | Result |
|---|---|
| The channel's internal requests, as for `SCAN` | Their callbacks run in order and die with the connection. A `RELEASE` would delay the client's next request, and no two transactions of a connection could overlap. |
| A second, hidden connection for each worker | It has no user, protocol or watches of the client. |
| **A sender for each worker, with a placeholder in the channel** | Chosen. The placeholder keeps the reply's position and the stamp. The sender repeats about 100 lines of the channel's resend logic, but the channel's reply path has no virtual call. |

10,509 settlements and trades took 10,510 `EXECUTE`, 69,723 `PREPARE` and 3,500 `FORGET` messages, so retries are rare once the leaderboard is the home. The front's own functions took 3.5% of the data nodes' CPU time.

## Order

| Option | 1,000 pipelined `MSET`s of two keys |
|---|---|
| Each waits for all earlier requests | 6.4 s, computed from 6.4 ms for one |
| **Each waits only for its slots, up to 64 at a time** | 0.15 s |

A shard executes one client's requests in order. Under the connection's ID, an `EXECUTE` could wait behind a request that waits for a lock of a transaction that waits for it. So each call has an ID of its own.
A router's resend must find the receipt, so that ID derives from the stamp.

The replies of calls have no credit. The first version allowed 64 at once, which is 640 MB with replies of 10 MB. The limit now starts at 4, and follows the size of the last reply.

## Scripts with undeclared keys

A script with keys of one slot is an ordinary request, and the client's later requests may be on the shard already when it names a key of another.

| Option | Why not |
|---|---|
| Every script waits for all earlier replies | A pipeline of rate-limiter scripts would make 400 per second. |
| The shard answers with a refusal, and the endpoint retries | A later `GET` of the declared key would overtake the script. |
| The shard ends the stream, as for a moved slot | It would abort the `WATCH` of every other client of that worker. |
| **The shard drops that client's requests until the endpoint closes it** | Chosen. It reuses the state for clients that exceed their buffers. The worker remembers the script, so this happens once. |

A wrong guess: the first fault test put a `RENAME` of an undeclared key behind such a script on a cluster endpoint, and it overtook the script. Ordering that would need the first option. The manual says to declare the keys.

## Consecutive reads of a standalone connection

| One connection, the game workload | One request at a time, which is what a pipeline got | 256 in flight, with batches |
|---|---|---|
| Only reads | 516/s | 26,100/s |
| One write in six | 467/s | 880/s |

Each write ends a batch, so the mix gains little. Batching the writes too would make them lock keys, and a router could resend them in other groups, whose receipts no stamp would find.
A batch does not fall back to locks: it would log a record on each shard for plain reads. It shrinks instead, because its reads need only their order.

## Large requests

| Keys | `MSET` | `MGET` | `WATCH` | `DEL` | Slowest `PING` meanwhile |
|---|---|---|---|---|---|
| 10,000 | 27 ms | 22 ms | 39 ms | 19 ms | 17 ms |
| 100,000 | 187 ms | 80 ms | 171 ms | 120 ms | 66 ms |
| 1,000,000 | 4,805 ms | 1,216 ms | 1,458 ms | 2,849 ms | 394 ms |

The last row's writes were slower than linear. The parts of a large request can finish further apart than the fixed 40 ms, so the timeouts of an attempt now grow by 100 ns for each byte. They then took one attempt, and 2.0 and 2.3 s.
That row's `PING` led to the limit of 2,097,152 arguments.

## Bug: a pop that had blocked on a cluster of one shard

`BLPOP a b` there was an ordinary request without a slot. Its retries were admitted like commands without keys, so after a resharding it kept waiting for keys that had moved, and `BLMOVE` could have pushed to one.
A retry now names a slot that the shard has lost, which returns the command to its endpoint. That costs a hash of each key for such retries only.
`test_endpoints.py::test_pop_that_blocks_on_one_shard_continues_on_several` timed out without it.

## Bug: a watched key moved to another watched shard

After `WATCH a`, a move of `a`, and `WATCH b` on its new shard, the transaction asked only that shard, whose watch of `b` was intact. A change of `a` went unnoticed. Review found it.
The front now counts each shard's losses of slots, and a loss since the `WATCH` is a conflict. That adds no conflicts, because the source invalidates its watches at a move anyway.
`TransactionFrontTest.MoveOfAWatchedKeyToAShardWithALaterWatchIsAConflict` covers it.

## Bug: a large read exceeded the memory limit

A part's replies were a Protobuf field, which the participant copied three times and the front twice, all outside the budget. A part above the worker's reply limit also counted as a large key, which sent the other parts' replies through a home.
Replies above 256 KiB now follow the Protobuf message, and the front reserves each as it arrives, and the merged copy, as a large read. A large part is forced instead of becoming the home.

| With `max_memory` 256 MiB | Before: reply, highest resident MiB | After |
|---|---|---|
| `MGET` of 30 MB | `OOM` | The values, 147 |
| 90 MB | `OOM`, 415 | The values, 254 |
| 300 MB | `OOM`, 364 | `OOM`, 200 |
| 20 clients, 30 MB each | All `OOM`, 446, and another client's writes failed | 2 succeed, 238, no failed write |

`test_cross_shard_memory.py::test_large_reads_stay_within_the_memory_limit` covers it. A request that needs a home still carries its parts' replies in the header of `EXECUTE`, and reserves four times their size.
A `DEL` of a million keys reached 285 MiB, so a request with many arguments now gets `OOM` before it is planned, unless the node has 128 bytes for each, or 256 in a write.
