# WAIT waits for replicas

## Problem

`WAIT 2` returned the number of serving replicas as soon as the write had committed. That is the right answer about durability. But applications also use it before
reading from a replica, and 499 of 500 such reads missed the write. Replicas follow the log nodes, so the primary does not know their positions.

## Options

They were compared by reasoning.

| Option | Why not |
|---|---|
| Replicas acknowledge to the primary | Every write would pay for a command that few clients send. |
| Use the periodic status | It is up to 500 ms old, and some applications send `WAIT` after every write. |
| A new message that a replica answers once it has reached an LSN | It is the fastest, but cannot be used during an upgrade. |
| **Poll with the request that `cluster status` uses** | Chosen. All waits of a node share one outstanding request for each peer, so the cost is bounded by the round trip. |

Valkey's `WAIT n 0` blocks forever while a replica is down. Here the wait ends when all serving replicas have the writes, or after 30 s, because the loss
of a site must not stop an application whose writes are durable.

`test_replicas_have_a_write_after_wait` reads from both replicas after each of 100 writes, sent to the primary and through a gateway.

## Digest records

`WAIT` first compared the replicas with the primary's last record. That can be a digest, so the count could fall from 2 to 1 without a write, which failed a test once. A final digest record is now left out.
