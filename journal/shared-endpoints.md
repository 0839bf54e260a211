# One endpoint for all primaries of a worker

## Problem

Each shard copy has its own port, so a client's batch is split over as many connections as there are shards. At the
peak a packet carries about seven requests, and 39% of a saturated worker's time is in the kernel. Earlier runs had
needed 11 cores for 64 shards and 7 for 9. With one port per worker, a client would see 9 primaries instead of 64.

The generator hides part of this cost: each of its threads uses one eighth of the slots, so it talks to 8 shards. I
call that client *partitioned*. `--scatter-slots` is new, and gives each thread all 64.

All figures are from an otherwise idle 32-vCPU EPYC guest, with three workers per node, in three runs of 3 s.

## A bound, before building

Nine shards on nine workers are what a shared endpoint would be if it cost nothing. At 1.8 million operations/s,
with threads not yet pinned:

| Shards | Client | Write p50 (ms) | Write p99 (ms) | Data cores | Generator cores | Steal |
|---|---|---|---|---|---|---|
| 64 | Partitioned | 7.3-9.7 | 17-26 | 8.2-8.5 | 5.9-6.2 | 4.6-6.4 |
| 64 | Scattered | 8.7-9.6 | 19-23 | 8.7-8.9 | 7.9 | 2.0-3.2 |
| 9 | Scattered | 7.0-9.0 | 16-23 | 9.2-9.6 | 6.5-6.7 | 1.9-3.9 |

I expected the second row to fail, since it offers under one request per connection and tick. It did not: the
generator saturates first, falls behind, and then sends larger batches. The steal is too high to rank these rows, but
none shows the gain of a third that I had assumed. Workers use all the time that they have, on smaller batches.

## What was built

Commit 62a982f has `server.shared_port_offset`. A shared port keeps one session without a socket for each copy that a
client uses, routes each request by its slot, and sends the replies in order. The gate, transactions and elections
therefore stay per shard. `CLUSTER SLOTS` on that port names shared ports as primaries and the copies' own ports as
replicas. Commands without keys go to each of the worker's primaries. It lacks `CLUSTER NODES`, a combined `INFO`,
`WATCH` across shards and output limits.

The two designs alternated, on 64 shards with pinned threads:

| Client at 1.8 million operations/s | Port per | Write p50 (ms) | Write p99 (ms) | Clean read p99 (ms) | Data cores |
|---|---|---|---|---|---|
| Partitioned | Shard | 3.7-4.1 | 6.8, 8.3, 12.6 | 3.9-7.7 | 8.7 |
| | Worker | 3.7-4.2 | 7.4, 7.5, 7.9 | 4.3-4.6 | 8.6-8.8 |
| Scattered | Shard | 5.4-5.8 | 14.6, 15.2, 15.6 | 11.1-11.8 | 8.9-9.0 |
| | Worker | 14.3-15.9 | 34.6, 36.7, 39.9 | 28-36 | 9.0 |

| One stock process (`bench/stock_clients.py`) | Requests in flight | 1,000 requests/s: shard, worker | Data node µs per request: shard, worker |
|---|---|---|---|
| ioredis with auto-pipelining | 32 | 14.4-16.9, 14.1-14.5 | 106-114, 102-113 |
| | 512 | 29-38, **59-61** | 39-42, **18-19** |
| node-redis | 32 | 18.4-21.1, 18.4-18.7 | 99-105, 88-94 |
| | 512 | 47-50, **69-74** | 28, **15** |

- **A stock client with hundreds of requests in flight gains 1.5 to 1.7 times,** and costs the server half as much. With
  32 in flight it gains nothing.
- The partitioned client has nothing to gain: its 8 shards are on about as many workers.
- The scattered client lost at the peak. The likely cause is this implementation, which parses each request twice, scans
  replies for their ends, and pays a session's turn for every one or two requests. I did not profile it. The first
  table bounds what a better one could reach.

## Why it was removed

Two faults belong to the design, and the tests of that commit show both.

- **One shard delays the others.** Replies on a connection are ordered, so a `GET` waited for another shard's endless
  script. An election or a stalled log would do the same. Refusing instead of waiting does not help a request that has
  executed, and four of eight stock clients pass `TRYAGAIN` and `CLUSTERDOWN` to the application.
- **A command without keys can miss a shard, with no error.** A handover becomes a move of slots between two
  endpoints. `FLUSHALL` returned `OK` on all three, and one shard kept its keys. A resharding waits for such commands
  ([keyless-commands.md](keyless-commands.md)); a failover cannot. A port per shard refuses them once it is a replica's.

A switch would trade away two promises, so there is none. An application that needs larger batches can use fewer shards,
or partition its processes by slot.
