# Pops on several shards ask first, and then run one transaction

## Problem

Job queues send `BRPOP critical default low 2` from hundreds of workers, with backlogs of 100,000 jobs. The lists are on different shards. The pop must take from the first list that is not empty, and lose nothing.

## Options

| Option | Result |
|---|---|
| Block a pop on each shard, and push surplus elements back | An element is missing meanwhile, changes its position, and is lost if the front fails. Not built. |
| Run the whole command as a transaction | This is what a block does. Every list with a backlog is locked exclusively for two round trips, so all workers together get about 200 pops per second. |
| Probe, and then lock only the earlier, empty lists, as shared | Chosen. The list with the backlog is the home, so pops run concurrently. It costs one more round trip without a record. |

A pop without locks is not possible: reading the earlier lists again afterwards can only show that it was wrong.

## Waking one worker

A wake-up takes nothing, so a level-triggered one would let one push start a transaction in each blocked worker. The shard therefore counts *claims*: it wakes a front only while the key has more elements than claims.
A claim needs no message to end. The count is cut to the key's size at each change, and an unused claim expires after 50 ms, which then wakes the next worker.
Ending claims only by time would delay each push that follows another within those 50 ms.

## The null reply

Each shard's wake-up covers a different period, so their silence does not show that all lists were empty at once: an `LMOVE` between two of them hides its element from both. The timeout therefore runs the pop on all keys.
That starts as a read without locks, so idle workers log nothing. `EXISTS` would have been simpler, but the user may lack it.

All transactions of one pop have the request's stamp. One that finds nothing can still have a record, as when it deletes an expired list. Its receipt would answer the resend of a later one that has taken an element, so it has none.

## Tests

`tests/integration/server/test_cross_shard_queues.py` covers each command, a client that leaves, the number of transactions for one push, and large values. `tests/fault/test_cross_shard_queue_faults.py` counts the jobs through failovers and slot moves.
