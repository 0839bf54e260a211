# A migration is a state of the cluster

This supersedes the mechanisms of [live-migration.md](live-migration.md).

## Problem

Version 0.2 left the server unchanged. The migration's state was an ordinary key, commands ran inside Lua, and deadlines were
stored 71,000 years late. Trying it as an operator would gave these results:

| Input | Result in 0.2 |
|---|---|
| The source refuses `PSYNC`; a file is imported instead; `import --follow` runs again later | A leftover state key skipped the check for an empty cluster, and every key was deleted. |
| Two cutovers at once | The loser resumed the source after the winner had reported success. |
| A replica of the source is promoted after the cutover | It acknowledged writes. |
| A client writes during the import | The write was acknowledged, and then overwritten. |
| `SORT ... BY ... ALPHA STORE` with equal weights; `HPEXPIREAT LT` with 4,100 fields | Another order, and older deadlines. |
| The source is lost, or restarts empty | The deadlines stayed postponed, or the copy was erased. |
| A hash field expires after the cutover | `verify` reported a difference. |

The tests had missed these because each ran one well-behaved operator against one source that stayed alive.

## Where the state lives

The options were compared by reasoning.

| Option | Why not |
|---|---|
| In the cluster map | Workers learn the map late, and it is not ordered with a shard's log. A new primary could accept a write or expire a key before it knows. |
| In each shard's metadata | It does not move with a slot, so a reshard needs new messages. The offsets must be per slot in any case. |
| **One entry in each slot's token table** | Chosen. Undo, snapshots, digests, slot moves and the locks of forks already cover that table. |

The database caches whether it serves such a slot. Ordinary commands pay one branch for it when their transaction begins, and one before
their handler. A flag for each slot would be more exact, but the expiry watermark and the time bounds belong to the whole shard.

With expiry switched off, deadlines are stored as they are. That removed the deadline index, its Lua, and the passes of the cutover, whose pause
had grown with the number of keys that expire soon.

## Fences

Epochs come from a compare-and-swap on one control entry, and a slot accepts only its highest epoch. `ACQUIRE` raises the epoch and
returns the progress in one step, like the promise of Paxos. Blocks have sequence numbers, so all blocks of a slot are pipelined; the
old markers allowed one block for each slot and round trip. A command with several keys gets its own block, which can run on a fork.

The cutover's lock has a deadline only so that a killed cutover does not block the next. Its commit is a compare-and-swap, and it reads the
source's offsets again after the final pause, so no clock decides whether the copy is complete. A failing cutover can be suspended for longer than its lock
before its `CLIENT UNPAUSE`; [cutover-late-rollback.md](cutover-late-rollback.md) fences that request.

## Stopping the source

| Means | Survives a promotion | 24 hours | A restart |
|---|---|---|---|
| `CLIENT PAUSE` on primaries (0.2) | No | No | No |
| The same on all replicas, found recursively | Yes | No | No |
| Also `min-replicas-to-write` and `CONFIG REWRITE` | Yes | Yes | If the server has a configuration file |

Both are used, because managed services refuse `CONFIG`. Removing users' write permissions would need every user's rules changed, and
`REPLICAOF` does not exist in a cluster. Replicas are paused after the import has caught up, because a pause also stops their replication.

## Which source a copy belongs to

A native replica follows a primary that restarts empty, and so loses everything. The import instead needs a link between the copy and
the primary: the same process, the same replication ID, or that ID as the predecessor at another address, which is a failover. The
predecessor at the same address is a restart from a snapshot, and counts only if no slot is ahead of it. A slot may also have moved from a shard
with such a link. A reload deletes the old copy only once the whole snapshot has arrived.

## Results that the stream does not determine

Equal alphabetic weights are ordered by the source's `qsort`, starting from the order of its hash table. A stable sort would match lists
under glibc, but not sets, `LIMIT` or musl. So the server refuses a replicated `SORT` that has a tie, and the import reloads that shard. The same
serves `MOVE` into the database and the options of Redis 8 that KeelKV lacks. Fetching only the destination key was rejected: its `DUMP` has no
offset in common with the writes that have read it since. Repeated reloads back off to one a minute.

## Load rate and pause

[migration-load.md](migration-load.md) has later changes and figures.

A cluster node writes its snapshot in the order of slots. Consecutive batches therefore all went to one shard of the target: in a profile, the busiest worker
of the nodes had 37 times the samples of the least busy. One thread now only finds the boundaries of equal parts of the file, and each part gets a thread that parses and sends it.

`bench/live_migration.py` gave these medians and ranges in three alternating runs on an idle 32-core machine. It loads 410 MB from three Valkey shards into 12 shards.

| Reader | Threads | Logs and spool | MB/s |
|---|--:|---|--:|
| Consecutive batches | 12 | Disk | 45 (43 to 57) |
| Consecutive batches | 24 | Disk | 58 (52 to 59) |
| Consecutive batches | 12 | tmpfs | 51 (49 to 58) |
| **Distant parts** | 24 | Disk | 111 (91 to 111) |
| Distant parts | 48 | Disk | 111 (101 to 113) |
| Distant parts | 24 | tmpfs | 106 (104 to 107) |

The target of 200 MB/s is missed. Of 3.7 s, about 1.3 s pass before the snapshots have arrived, and the rest runs at about 165 MB/s. Neither threads nor the disk limit that,
so the 12 workers probably do: each copy rebuilds every value element by element. Loading during the transfer was not tried.

Under 100,000 writes/s, and with a million keys that expire within 45 s, the pause was 86 to 107 ms. `--dry-run` estimated 62 to 67 ms; it sends
reads in place of the writes to each slot.

## The differential test

`tests/differential/test_migration_against_replica.py` runs histories of 120 random commands on Valkey 9.1 or Redis 8.8, with lifetimes of
up to 40 ms. It stops the import for a third of them and crashes it between a write and its checkpoint. KeelKV must then equal the
source's own replica, without a reload. With the deliberate bug `bug_expire_during_migration` it fails.

- Redis 8.8 replicates the duplicate of an idempotent `XADD` unchanged, with the ID `*`, and its replica drops it. The first converter removed
  the option and so added an entry. The first guess was a bug of the replica; the source's append-only file showed otherwise.
- Ten runs of 3,000 histories found a sibling of the `SORT` fault: `GEOSEARCHSTORE ... COUNT n ANY` stored other matches, in 3 of 15,000 histories.
  It now causes a reload too, and so does a `COUNT` that ends between equal distances.
- The same runs showed native replicas that differ from their own primaries. A lagging Redis 8.8 lost a field whose `HPERSIST` arrived after its deadline,
  and a lagging Valkey 9.1 lost an `MSETEX XX`. KeelKV had the primary's value in each of the four cases examined, so the test accepts either.
- Valkey 9.1 does not replicate the key that a `BITFIELD` with `OVERFLOW FAIL` creates. KeelKV agrees with the replica there, and `verify` reports it.

After these changes, ten runs of 3,000 histories passed. Each row of the first table has a test in `test_migration_state.py` or `test_live_migration.py` that fails on 0.2. The first test of two cutovers
started six within 75 ms, and passed on 0.2 too. It now suspends the first cutover during its pause.
