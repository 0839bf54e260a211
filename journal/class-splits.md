# Splitting `Shard`, `Transaction` and `ClientExecutor`

## Problem

`Shard` had about a hundred methods in six source files, and `Transaction` nearly as many in four. Splitting the files had not helped: every
method could still change every member. Three interfaces repeated parts of `Shard` for its helpers.

## Choices

| Class | Split | Why |
|---|---|---|
| `Shard` | Seven parts own their state, and share one `ShardContext`, which replaces the three interfaces. Each part uses only those that are declared before it. | Its callers are few, and its jobs share little state. |
| `Transaction` | It derives from `ElementWriter`, `KeyWriter`, `TransactionClock` and `DependencyTracker`. | Separate objects would have changed the calls in every command handler. Lookups are the top layer, and not the bottom one, because they delete expired keys. |
| `ClientExecutor` | It derives from `RequestRunner` and `RequestLifecycle`. | A client was already such a chain, and stays one allocation. |

The last two still share protected members, so they separate their jobs less strictly than the first.

## Cost

`request_meter` counted the instructions of one request under Callgrind, before and after all three splits.

| Command | Before | After |
|---|---|---|
| `GET` | 1,664 | 1,654 |
| `SET` | 2,942 | 2,893 |
| `HGET` | 2,024 | 2,014 |
| `HSET` | 3,144 | 3,109 |
| `ZADD` | 3,718 | 3,694 |

## The offload thread stays

A slow request has one entry point, `start_slow_request()`, one state, and one class in the shard. Behind these are still two mechanisms. A
fork needs its keys in advance, and a script can use undeclared ones, so a script takes the whole database to the offload thread.
Removing that needs a fork that fetches and locks keys on demand, which was not built.

Code that only wants the database now calls `find_database()`, which is null meanwhile, so the check cannot be separated from the access.
`LogListener` queues the log's events, so `RoleTracker` has no such check. Snapshots, client tracking, `TIME`, blocked commands and one error text still ask `is_offloaded()`.

## One RESP client

The administration and replication clients already used `client::Connection`. The load generator cannot, because that allocates each
reply. Both now use `client::Channel` for the socket, the handshake and the framing. For 100,000 requests with their load and
audit, the generator's input handler took 593 and 597 million instructions before, and 598 and 595 million afterwards.
