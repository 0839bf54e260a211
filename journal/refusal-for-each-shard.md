# After a resharding, redis-py failed once for each shard

Found by an independent model tester of [the fix](keyless-commands-miss-slot-moves.md) that caused it.

## Symptom

After a resharding from 6 to 7 shards, `flushall()` failed five times in a row, although the client fetched the topology before each call.

## Cause

Each older connection refused one command. redis-py keeps its connections and stops at the first error, so each attempt cleared one shard.

## Options

The server cannot tell which connections belong to one client. Only the last option was built.

| Option | Outcome |
|---|---|
| Only one shard refuses | Misses a slow client that has passed that shard before the move. |
| A refusal or a topology clears all connections of that host | Every client fetches the topology after `MOVED`, so any neighbor of a slow client would hide its error. |
| The other shards refuse only for some seconds | Brings back a limit on the client's speed. |
| **The other shards ask the first shard when the command began** | Chosen |

## Fix

Each node records the last `DBSIZE`, `KEYS`, `SCAN 0`, `FLUSHALL` and `FLUSHDB` of each connection to the first shard (`FanOutRegistry`). Before another shard refuses one,
it asks all nodes of the first shard about that command and the client's host. It executes the command if both hold:

- Within 5 s, a client has begun its first such command since a refusal told it of the moves. At first a `CLUSTER SLOTS` counted too,
  and a second model tester's slow client, which had begun with another shard, then left 110 of 600 keys without an error.
- No connection's last such command precedes the end of the moves. A closed connection counts for ten minutes.

## What remains

Each shard still refuses once during a resharding, below cluster version 3, while a node of the first shard is unreachable, and while another connection of the host
last sent that command before the moves. That connection cannot be told from a slow client's.

Records on the first shard alone missed some slow clients, which a [later fix](refused-client-hides-slow-fan-out.md) covers.

## Cost

One round trip between nodes for each older connection, and a mutex for these commands on the first shard. `FanOutQuery` is a new control request.

## Tests

`topology/stock_flushall_fails_once_per_shard`, `topology/fan_out_in_other_order_misses_keys`, `test_only_the_first_shard_refuses_unless_a_slow_client_has_passed_it`, and `FanOutRegistry.*`.
