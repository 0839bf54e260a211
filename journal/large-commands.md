# Commands on large values

## Problem

A season ends with `ZUNIONSTORE next 1 board WEIGHTS 0.5` on 40 million members. Release 0.1.1 ran that on the
worker, like Valkey, and logged it as one record. It was refused above 64 MiB, but only after the work was done, and
the stall cost the shard its primary. `COPY` is logged in a few bytes, so it stalled every replica as well, and `export`
failed on a key above the reply limit.

Two things are needed: a view of a value that stays fixed while clients write to it, and a way to commit a result
of any size atomically.

## The view

| Way | Outcome |
|---|---|
| Copy tree nodes on write | Not built. Leaves have parent links, and the member index refers to leaves by number, so even a shallow freeze copies about 57 MB of directory at 40 million members. Every write would check reference counts. |
| A side table of old values, which the reader locks | Not built. A background thread of low priority would hold a lock that the worker needs. |
| A resumable cursor on the worker, which preserves a member before its change | Kept for snapshots. All reading stays on the worker, and every command would need a resumable form. |
| An immutable base that is shared, and private sets of removed and added members | Chosen (36083be). Sharing takes constant time, handlers run unchanged on any thread, and a value that is not shared has its old layout. |

`large_value_benchmark` under callgrind, with 1 million members of which 2% change while the view is open:

| | No view | Cursor | Shared base |
|---|---|---|---|
| Instructions on the worker to provide the whole view | | 311,000,000 (36 ms) | 361,000 (79 µs) |
| Instructions per score update | 5,030 | 8,935 | 7,284 |
| Instructions per rank | 2,208 | Not affected | 4,464 |
| Bytes per changed member | 21 | 85 | 77 |

The price is the lookup by rank, which is a search over three trees. A page of 20 members took 22 µs instead of
about 1 µs. Starting the search from a rank in the base, corrected twice by the changes before it, made that 7.5 µs.

There is only ever one layer. A second view clones the changes, and waits if they exceed 512 KiB. Stacked layers
would never wait, but each would slow every read. The worker merges the changes back in small steps once the view is
gone. If a `COPY` keeps the base for good, another thread clones it first. [stacked-layers.md](stacked-layers.md) supersedes the single layer.

## The commit

| Way | Outcome |
|---|---|
| Log the command, and let each copy compute it | Not built. Recovery, backups and slot moves would depend on the handlers of the version that replays them. |
| Order the write at its end, after catching up with changes to the sources | Not built. Each command needs an incremental form, and a busy source may never be caught up with. |
| Order the write at its start, and lock its destination until it commits | Chosen (a7c045e). Nobody can see the destination in between, so nobody can tell that it was late. |

[The format](../docs/contributors/formats/records.md) and [who waits](../docs/developers/large-values.md) are in the manual. The reasons for
the less obvious rules:

- Replicas lock the destination too. Otherwise a replica shows a write that followed the begin record together with
  the old destination, a state that never existed.
- Commands without keys wait, because `DBSIZE` or `FLUSHALL` would reveal or reorder the missing result.
- A new primary logs an explicit abort record. The first plan let any epoch record abort the group, but a leader also
  raises its own epoch, and the log does not tell the two apart.
- A deposed primary keeps its finished result, because its successor may commit the last record.
- A locked key does not expire, and a token's lifetime starts again at the commit. A command can outlast either.
- Snapshots start only between groups, and a slot move and a large write in that slot exclude each other. Neither
  format then has to hold half a result. A waiting snapshot or move holds back the next group, so it cannot starve.
- A replica pauses for 1 ms after a group if a reader is waiting. A lagging replica used to apply a commit and the
  next begin record together, so the reader starved. A ThreadSanitizer build was slow enough to show that.

The simulator finds `bug_skip_destination_lock`, `bug_fork_write_during_move` and `bug_snapshot_inside_group`, each of
which removes one of these rules, within 150 seeds.

## Speed

The first version worked in stages: collect, sort, build, encode, and then assemble on the replicas. The changes, at
10 million members on a busy machine, where only large ratios mean anything:

| Change | Before | After |
|---|---|---|
| A union streams its largest source, since a positive weight keeps the order. Replicas build the result at the same time, under a temporary key (2cb82c8). | 11.5 s | 2.3-3.2 s |
| `export` converts pages instead of loading the key, and computes one checksum instead of three, eight bytes at a time | 8.7 s | 3.2-4.5 s |
| Replay prefetches the members of consecutive score effects: worker CPU of a slot move, all three copies | 35 s | 24 s |

Streaming did not make `ZRANGESTORE` measurably faster there (2.6 s before, 3.2 s after). Its purpose is that a
replica applies nothing after the prepare record until its result is complete, so it must not be far behind.

On an idle machine, at 10 million members, a union or a range store takes 1.5 s. The single flush at the end of an
export raised the game's write p99 to 24 ms, and its slowest write to 76 ms, because the log shares the disk. With
write-back after each megabyte, these are 3.9 ms and 9.5 ms at 40 million members.

`bench/season_end.py` runs each command on 40 million members, beside 28,000 game operations/s and writes to
the source. Two runs had no error and no election. The target is ten times Valkey's speed, and no request above 20 ms.

| Command | Time | Valkey | Write p99 of the game | Slowest request |
|---|---|---|---|---|
| None | | | 3.6-5.4 ms | 8 ms |
| `ZUNIONSTORE` | 7.1-9.2 s | Not measured; 7x slower at 500,000 members | 5.0-10.7 ms | 11-36 ms: **missed** once |
| `ZRANGESTORE` | 7.9-8.8 s | 46 s: **missed**, 5.6x | 6.4-10.5 ms | 18-28 ms: **missed** once |
| `keelkv export` | 6.8-8.3 s | Not measured | 3.7-3.9 ms | 8-10 ms |
| `COPY`, expiry | 4-13 ms | Not measured | 3.4-6.8 ms | 7-14 ms |

Valkey ran on the same machine at the same time, and the vCPUs waited 117 s in all for the host. The run timed out during Valkey's
union, so only the range store has a reference. On the busy machine, at 10 million members, Valkey took 57 s for the
union, 14 s for the range store, 8.6 s for `COPY` and 7.3 s for `SAVE`.

One later run completed Valkey's side at 40 million members, on the busy machine, whose other load varied between the two servers:

| Seconds | Union | Range store | Export, or `SAVE` | `COPY` | Expiry |
|---|---|---|---|---|---|
| KeelKV | 12.9 | 20.3 | 10.9 | 0.049 | 0.013 |
| Valkey | 282 | 112 | 28.7 | 38.8 | 0.001 |

It had no error and no election. Sanitizer tests ran meanwhile, and the game's slowest write took 488 ms during the union and 837 ms during the export.

Building costs 150-230 ns per member, on one thread. Its hottest instruction is the prefetch of the index slot, which
suggests TLB misses; filling the index in hash order or on a second thread was not tried. A third of a union's CPU
is the kernel clearing new pages.

A slot move of 10 million members still takes over 20 s:
each member passes through the target's worker with an undo record, and 256 KiB are in flight at a time.

## Later changes

The checks of free memory became [reservations](memory-budget.md), also [on other nodes](remote-reservations.md), and the thread pools are
now [shared fairly](background-fairness.md).
