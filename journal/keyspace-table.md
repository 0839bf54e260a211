# The keyspace table and its entries

## Problem

A 16-byte key with a 100-byte value may take 142 bytes. Name and value already fill jemalloc's 128-byte
class to 116, which leaves 12 bytes of header and 14 bytes of table per key. The table must also grow
without a stall, give SCAN a cursor, tell a snapshot whether it has passed a key, and be split by slot for
slot moves. One shard can have 16,384 tables of 300 keys, or one of 200 million.

## Options

Only the last was built. The others were rejected by arithmetic.

| Table | Bytes per key | Why not |
|---|---|---|
| Chaining, with two tables during a rehash | 16 or more | Over the budget |
| Swiss table (`absl::flat_hash_set`) | 10 to 21 | Doubles, so half of all sizes miss the budget; rehashes at once; no cursor |
| Buckets of seven with overflow chains, doubling | 9 to 18 | The same sawtooth, and a background rehash |
| Extendible hashing over sorted linear-probing segments | 10 to 12.5 | Chosen |

A segment keeps its 8-byte cells sorted by hash. Three things follow from that one choice:

- The bucket is `tag * home_count >> 18`, so a segment can have any size. It grows by one allocator size
  class and stays between 65% and 81% full. Resizing reads no entry, because the tag is in the cell.
- The whole table is in hash order, so a hash is an exact scan position. SCAN returns each key exactly
  once, and a snapshot's "have I passed this key?" is one comparison.
- A miss ends at the first larger tag.

The price is that inserting in hash order, as a snapshot load does, clusters. Snapshots therefore start
with the size of each table. A slot move may not reserve much at once, and pays about 480 ns per key for it
(4 million keys in one slot).

An entry is one allocation with no alignment padding: 3 header bytes for this item, 11 with a deadline, so
both fit 128 bytes. Entries are immutable except for the deadline. An overwrite keeps the old entry until
the commit, which is at once the undo record and the committed version for other readers.

## Results

`store_benchmark`, 5 million keys. The machine was shared (load 10 to 60), so these are upper bounds and
differences below 30% are noise.

Counted memory is 139.2 bytes per key, with or without a deadline. See allocator.md for the resident size.

| Batch for prefetching | GET (ns) | SET with effect, undo and digest (ns) |
|---|---|---|
| None | 1,131 | 1,465 |
| 4 | 429 | 694 |
| 16 | 259 | 542 |
| 32 | 256 | 523 |

That table is the first version. The current one measured 171 to 201 ns for GET and 424 to 634 ns for SET
in batches of 32, and 300 ns for SET in the quietest run. The roofline is three dependent misses (table,
cell, entry) at about 47 ns each when batched, or 140 ns. GET is near it. SET is not: it also hashes the old
and the new value for the digest (13% of its profile) and writes a 125-byte effect and a 64-byte undo
record. The goal of well under 300 ns for SET was not shown.

Filling the table, the 99.99th percentile of a SET was 60 to 93 us, which includes the resize of a segment.

Two changes followed from a profile, and were measured only together (SET 523 to 300 ns, in one noisy
pair of runs): passing the size to `free`, which was 16% of the profile, and counting the first four cells of a
probe without a branch. A later finding was that g++ 12 deletes a function
that only prefetches, which `prefetch_line()` now prevents.

## One implementation for keys and containers

Hashes, sets and sorted sets had a second implementation of this table. The key table is now a thin layer over that one, and a policy keeps
the differences: the load factor, the branch-free probe, the arena and the deadline of a segment. It gains the merging of sparse segments.

Instructions per operation under Callgrind, with 200,000 keys, before and after:

| | Insert | Hit | Miss | Replace | Scan | Erase | Bytes per key |
|---|---|---|---|---|---|---|---|
| One table | 643, 574 | 122, 116 | 49, 47 | 93, 74 | 33, 32 | 165, 176 | 10.7, 10.7 |
| 512 tables | 448, 447 | 115, 116 | 42, 48 | 80, 74 | 33, 32 | 147, 153 | 11.1, 10.9 |

Operations on sets and sorted sets changed by -2% to +0.4%. Erasing, and a miss in a small table, cost up to 11 instructions more. With the containers' rule for shrinking and without inlining,
erasing took 218. A branch for tables with one segment made that miss take 43, but added 3 to 6 instructions to lookups in large tables, and was dropped.

## Expiry

A timer wheel or a heap costs 8 to 24 bytes per key, and most writes of the game refresh a deadline, which
would have to move its node. Instead a cell has one bit for "has a deadline" and a segment has a lower bound
of its deadlines. A refresh touches nothing but the entry. The sweep skips segments whose bound is in the
future, so an idle shard reads no key. It can leave about one expired key in 16 in memory for a while;
those are never visible on a primary.

Expiring 5 million keys at once took 1.8 to 2.8 s of CPU, in transactions with a median of 105 to 170 us.

## Uncommitted keys

A hash map from key to LSN needs an insertion per write and a deletion per commit. The undo log is instead
its own index: hash chains run through its ring of records, newest first, and a link to a committed record
ends the chain. A commit does not touch the index. An array of LSNs indexed by hash would be simpler still,
but with 150 keys in flight in 4,096 cells, 4% of clean reads would wait, which is the p99.
