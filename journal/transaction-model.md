# The model of transactions across shards

## Problem

The first design of the protocol tied an attempt to one stream, and kept its outcome on a shard. The product addresses every message by slot instead, so that it inherits resends and redirections from the endpoints.
A home can then move with its decisions, and any message can execute twice. Expiry, tokens, blocking pops, full memory and routers had not been modelled at all.
[The model](../spec/transactions.md) was written before the code, to find the rules that those changes need.

## Options

| Option | Result |
|---|---|
| Spin, like the other models | Not tried. The model of outcomes has 8.1 M states with three requests and no locks. This one needs 16 requests on three logs, and a search for a serial order at the end. |
| Only the simulator | It needs the finished code, and about a second for a seed. |
| **A randomized model in C++** | Chosen. A seed takes about 1 ms. A log is a list of whole states, so a lost tail, a replica and a restore are each one index. |

The final model had no violation in 1.5 M seeds, with 6.8 M decisions, 3.9 M failovers and 2.7 M slot moves. It finds each of its 73 deliberate bugs: 65 within 2,000 seeds, and the rarest in seed 43,311.

## Flaws in the design as first written

The first seven were found by reasoning while the model was written, and each is now a deliberate bug that the model detects. The runs found the last four.

| Flaw | Consequence | Rule |
|---|---|---|
| A lock was named by its attempt. After a move, two parts of one attempt reach the same shard. | The second `PREPARE` looks like a duplicate, or a repeated `RELEASE` drops the other part's lock. | The name includes the part's slot. |
| A resent `PREPARE` could run again | A late copy replaces the lock that the decision names, and half of the transaction is lost. | It keeps the lock. |
| Decisions and floors were in a table that a flush empties | A committed part is aborted, or a cancelled attempt commits. | A flush keeps them. |
| Any key could be the home | The router's next endpoint does not know the watched keys, misses the receipt, and reports a conflict for a block that has committed. | A key that is only watched is never the home. |
| `WATCH` did not wait for locks | The client's own previous transaction is released after its reply, and breaks the next watch. | It waits. |
| Readers passed shared locks | One sees the key as expired, and the lock's holder, which commits later, has seen it alive. | An expiry is a write. |
| A blocking pop waited on each shard separately | It times out although the lists were never empty together. | One attempt must find all empty. |
| Wait-die alone | Younger requests take turns at locking a key, and the oldest waits for ever (seed 184). | A waiter refuses younger locks. |
| A lock of equal age refused an attempt | Each attempt leaves a lock that refuses the next one of the same request (2 of 1.2 M seeds). | An attempt waits for its predecessors' locks. |
| The front left late locks to the timers | Each `RESOLVE` raises the home's floor, which cancelled one slow request over 300 times in a row (about 1 seed in 25,000). | The front aborts a part when its reply arrives. |
| A receipt's position counted as seen | The home slot has moved, so a replica of its former shard can lack the write (about 1 seed in 40,000). | Endpoints read only primaries. |

The floor is the price of logged cancellation: it also refuses unrelated attempts of that slot with lower numbers. That costs a retry, and happens only after a lock has outlived its front or its timer.

## Wrong guesses

- `VALIDATE` seemed to need the term. No seed fails without it: `READ` answers only with a committed position, and a new primary's ring begins at or after that. The check stays, because it is free.
- The livelock of equal ages was first fixed alone. That made failures 15 times more frequent, because the request now waited long enough for the floor to pass it.
- A bug that made tokens unlocked was found in seed 0, but for the wrong reason: it also dropped the token's effects. It now only skips the check for a conflict.
