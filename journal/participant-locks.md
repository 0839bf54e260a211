# The locks of a participant

**Problem.** A shard that has prepared its part of a transaction across shards must hide the part's keys until the decision arrives, through failovers, snapshots and moves. Other requests must not starve, and a request on a shard without locks must not get slower. [The format page](../docs/contributors/formats/locks.md) has the resulting rules.

The figures are from three shards on one busy machine, with 1 ms between sites and eight clients that repeat a block on the same three keys.

## Where a lock lives

| Option | Result |
|---|---|
| A record type and a table beside the database, like the outcomes | Not built. It needs its own undo, snapshot section, digest and restore. |
| A hidden key in the part's slot | Not built. A move would stream it, and each reader of tokens would have to skip it. |
| **A metadata string, and an index that follows it** | One hook, where a hidden key changes. |

The hook alone was not enough. A snapshot loads a long string in pieces, so the index is built again when the load ends.

## Shared locks

A read may pass a shared lock, and a write may not. Only the handler knows which it is: `SETNX` of an existing key writes nothing.

| Option | Cost for a request without locks |
|---|---|
| Check each write | A test in every primitive |
| Treat each key of a writing request as written | None, but a block that only reads the key waits, and so do two such parts for each other |
| **A transaction mode, entered at the first key with a shared lock** | None: each primitive already tests the mode |

An ordinary request pays the test for each key that record groups already had, and two tests of whether it has waited.

## Starvation

Waking a waiter is not enough, because shared locks overlap and never leave a gap. A waiter therefore *claims* its keys.

| A plain `INCR` of a key with | Without claims | With claims |
|---|---|---|
| Exclusive locks, median and maximum of 120 | 5.6 and 197 ms | 7.1 and 110 ms |
| Shared locks | 16 s for the first | 6.9 ms, at most 10 ms in 10 |

- A count or scan claims nothing, or a monitor's `DBSIZE` would stop all transactions of the shard for a round trip. It ignores the locks that are newer than its first attempt, and so can miss a transaction that began after it.
- A replica cannot refuse locks, so its reads ignore newer ones too.
- A move claims its slots for only a quarter of the time. Otherwise one lock whose home is down would stop the transactions of 512 slots.

## Validating a read

| Option | Result |
|---|---|
| Watches | State for each read on each shard, and a further message to end it |
| A table of versions, indexed by hash | With 16,384 cells and 400 changes between the rounds, 2.4% of the keys would conflict falsely, and so nearly every read of 200 keys (computed). |
| A ring fed by a `MutationListener` | It would also see dry runs and undone attempts. |
| **A ring fed from the undo log at each commit** | No false conflict, and one test for each batch of commits while unused |

## Bugs that the first version had

| Symptom | Cause | Fix | Test in `participant_test.cc` |
|---|---|---|---|
| A client's `EXEC` failed after its own previous transaction. | `WATCH` registered the key before it waited, and the late release then changed it. | It registers only if it does not wait. | `ExclusiveLockDelaysOnlyItsKey` |
| A worker spun while a locked key was past its deadline. | The sweep restarts at once while a key may be due. | With locks, a step that deletes nothing ends the sweep until the next tick. | `LockedKeyDoesNotExpire` |
| A replica's read of a busy key never ended. | The release and the next lock arrive in one entry. | See above. | `ReplicaReadWaitsForTheRelease` |
| Keys stayed locked until their waiters timed out: 32 requests in a minute instead of 1,000 a second. | A slow request that met a lock was woken by the end of its own turn on the offload thread. Two such requests kept the database from the `RELEASE`. | A slow request runs again only when its lock or claim has ended. | `SlowRequestRunsAgainOnlyAfterTheRelease` |
| A block with a token got `OOM` on an empty cluster. | The home stores a reference to the token in each written slot, and a part without exports had granted no growth. | Each part grants some. | `CommitAppliesTheDryRunOnce` |
| A large `RELEASE` got `OOM` at the memory limit, so its keys stayed locked and no flush could run. | The offload thread applies the limits to every request. | Its writes count as incidental, and near a limit it stays on the worker. | `SlowReleaseIgnoresLimitsToo` |

The fourth and fifth appeared in a random mix of commands on real processes, the first of them only with small work limits. The small windows and receipts of that run were suspected first, wrongly. Sleeping only at locks left stalls in two of three runs, because a slow `PREPARE` spun at claims too.

## Deadlines after a suspension

After a suspension of its machine, a primary extends the deadlines that it has just set. At first it skipped locked keys, and so the deadlines in a lock's effects. It now repeats such an extension at each tick until the lock has ended.
The home cannot extend a key of another shard, so a lifetime for one waits for a clock sample, like every lifetime below a minute. That wait would slow down each settlement for its token, so a token gets the largest possible extension at once.

A key that is renamed or copied to another shard would miss its extension too. Its shard therefore waits for a fresh sample, and for any extension that this reveals. A script's keys do so only in a second attempt, once it has moved one with a deadline.
Waiting until the key has left the list of provisional deadlines would have delayed each script on a recently written key by up to two ticks.
