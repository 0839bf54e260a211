# DBSIZE, SCAN and FLUSHALL missed slot moves without an error

Found by an independent model tester of documented caveats.

## Symptoms

| Client | Result |
|---|---|
| Scanned two shards 1.5 s apart | 2,509 of 4,000 keys |
| Flushed two shards 7 s apart, or used a topology from before a resharding | 2,002 keys remained. |

## Cause

Moves inferred a client's fan-out from the times at which its commands executed. Nothing recorded what a connection knew.

## Fix

Each connection remembers the shard's last move as of its opening, or its last `CLUSTER SLOTS`, `SHARDS` or `NODES`. After another move, it refuses one
`DBSIZE`, `KEYS`, `SCAN`, `FLUSHALL` or `FLUSHDB`. On a site address the gateway does that.
Repeating the check after a wait was tried, and refused clients that the move had already taken into account.
The error is `ERR`, because go-redis would resend a `CLUSTERDOWN` to the same node and hide it.

## Cost

One error on each older connection after a move, also where the client had a current topology from another connection. That made redis-py
[fail once for each shard](refusal-for-each-shard.md).

## What remains

A connection that is opened after the move cannot be told from a client that means only that shard, or from one with a current topology: all send the same bytes,
and no request names a topology. `topology/new_connection_with_old_topology_misses_keys` is an expected failure.

| Reply to such a connection | Why it is no fix |
|---|---|
| Cover the slots that have left | A current client counts them twice, and a flush of one shard deletes another's keys. |
| Refuse once on each connection | `redis-cli DBSIZE` never works again after a resharding. |
| Refuse once for each host, or for some time | The second client of the host, or a later one, still misses keys. |
| Give every shard new ports | Seeds and site addresses would change with each resharding. |

`SCRIPT` and `FUNCTION` commands are not refused, because
clients send `SCRIPT LOAD` by themselves and a repeated `FUNCTION LOAD` fails on the shards that have it.

## Tests

`test_older_connection_is_told_once_that_slots_have_moved`, and in `tests/regression/documented`:
`slow_key_listing_misses_moved_keys`, `slow_flushall_leaves_moved_keys` and `flushall_with_old_topology_leaves_keys`.

## Review

An independent model reviewer could not refute the argument about new connections. The outdated client and a current one send the same request to the same address,
so any reply that protects the first also reaches the second. Requiring a topology request on each connection would be safe, but refuses stock clients, which fetch it on one.
The argument assumes that addresses stay stable and that a plain `DBSIZE` must work. It does not cover the [slow client](refused-client-hides-slow-fan-out.md) on an older connection, which is refused.
