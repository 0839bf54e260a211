# Events, invalidations and monitors on an endpoint

## Problem

Keyspace events, `CLIENT TRACKING` and `MONITOR` learned of changes from the copy on their own port. An endpoint's port has no copy, its node may have none
of a shard, and its clients are spread over the workers. `SPUBLISH` reached only the nodes with a copy of its shard
([shard-message-routing.md](shard-message-routing.md)). None of this may cost anything while no client asks for it.

## Options

They were compared by reasoning.

| Option | Why not |
|---|---|
| The broadcast of Pub/Sub | It passes the control thread, which also renews the map's lease. Tracking at the peak is 300,000 keys per second. It also drops messages silently, and a cache must learn of that. |
| Items on the endpoint's request streams | Those exist only for shards with requests, and end at each change of relay or term, so each handover would lose events. |
| Registering each tracked key on its primary | The table would be lost with each stream, and a registration would have to be ordered with a read on another stream. It is the next step if many workers track at the peak. |
| One stream for each pair of workers | It needs the fewest streams, but links are found by shard, and so is the proxy in the third site. |
| **A feed from every copy, which sends while it is the primary** | Chosen. It uses the existing links and their proxy. A new primary already has its feeds, so a failover needs no search and loses no event of the new term. |

A worker opens the feeds of a topic for its first interested client, and closes them 2 s after the last. The command that needs them waits until every
primary has accepted, so a write that follows its reply is reported. It first waited for the replicas too, so that one silent node would have held a new subscriber
for up to 1.5 s. Only `SSUBSCRIBE` still does, because any copy can publish. `SPUBLISH` needs no data on its feed: while one exists, the copy sends its shard's
messages to all nodes, on the one path that keeps their order.

## No missed invalidation

The endpoint keeps the table of keys, as a gateway does, and registers a key before it sends the read. The primary sends each committed change.
What remains is to notice every gap:

| Gap | Signal |
|---|---|
| A new primary, a rollback, a slot move, a flush, or a link without room | The heartbeat has a new generation, or comes on another feed. |
| The feed ends | The link closes. |
| The primary is silent, and its successor's feed is down too | No heartbeat for 2 s. This repeats while it lasts, because reads may be cached meanwhile. |

Each invalidates all keys, behind the connection's pending replies.

For `NOLOOP`, a change carries a hash of its request's origin and client ID. `REDIRECT` can name a connection of another worker; its invalidations are
collected under a mutex, and become one for all keys at 1 MiB.

## Cost

Without feeds, a port tests the same flags as before. With them, each tracking worker gets every changed key's name, and looks it up once.

These are the cores of three data nodes with four workers each, at 200,000 game operations/s on 64 shards. The machine was busy, so the two runs differ as much as the rows.

| Workers with a tracking client | Cores |
|---|---|
| None | 1.89, 1.90 |
| 1 | 2.11, 2.27 |
| 12 | 2.37, 2.11 |

The first client costs about as much as all, which points to the primaries' key observers and their polling of the commit, not to the feeds.

## Tests

`tests/unit/server/feed_receiver_test.cc`, `tests/integration/server/test_endpoint_messages.py`, `tests/fault/test_endpoint_tracking.py`, and the scenarios of `tests/integration/test_client_tracking.py`.
