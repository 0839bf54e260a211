# Defragmentation and the memory limit

## Problem

Eight rounds that each write 400 MB of one value size and delete 90% left 337 MiB of data in 3,190 MiB of
resident memory, under a `max_memory` of 1 GiB. Every survivor keeps its slab, and the next round needs
another size class. All three copies apply the same log, so all three sites run out of memory together.
Earlier tests missed it because they compared the limit with the counted size, and deleted with `FLUSHALL`.

The limit was also checked only on the primary's node. With two nodes per site, a node could hold
replicas of several nodes' primaries, and reach twice its limit.

## Options

Only the chosen design was built. The others were rejected from their costs or from jemalloc's source.

| Option | Outcome |
|---|---|
| Rebuild a copy from a snapshot, with a handover | Needs no pointer updates. It costs a replica and gigabytes of transfer each time, and cannot finish in a minute for a large shard. |
| Clone each key, as `COPY` does | Generic, but a large container stalls the worker or doubles in size, and dense slabs are copied too. |
| Our own slab allocator, with back pointers | Could empty one slab at a time without a scan. A back pointer adds 8 bytes to a 139-byte key, and the margin to the target is 0.5. |
| Scan, and move from slabs below their bin's mean utilization | After uniform deletion, half of the slabs are above the mean, so it needs many passes, each of which reads every key. |
| Scan, and move from every slab that is neither full nor being filled | Chosen. jemalloc fills its oldest slab first, and a full slab never loses an allocation, so one pass suffices. |

I expected the last rule to copy nearly everything for a small gain. It does not, because the filled
slabs soon hold most of the data. With a free share f in every slab, the moved share is
f/(1-f) x ln(1/f): 16% of the data for f = 5%.

One pass after deleting 90% of 48 MiB of keys, which leaves 5 MiB. One run on a shared machine:

| Keys | Fragmented KiB before | After | Steps | CPU µs per step |
|---|---|---|---|---|
| Strings of 100 B | 41,891 | 100 | 527 | 34 |
| Strings of 5,000 B | 15,274 | 75 | 89 | 33 |
| Packed hashes | 43,529 | 104 | 703 | 25 |
| Hashes with 20 deadlines | 48,887 | 69 | 3,793 | 13 |
| Sets of four long members | 37,410 | 79 | 407 | 32 |
| Sorted sets of 200 members | 22,572 | 196 | 118 | 31 |
| Sorted sets of four long members | 37,315 | 131 | 286 | 34 |
| Lists of 200 elements | 39,047 | 205 | 155 | 42 |
| Lists of two long elements | 37,669 | 151 | 272 | 27 |

The eight rounds on a real cluster (`test_memory.py -m soak`, one run) now leave 337 MiB of data in 389, 398 and
412 MiB on the three nodes. No node exceeded 764 MiB on the way.

## Details that matter

- **An allocation stays in its arena.** A slab empties only near the end of a pass, because keys are visited in
  hash order. Moving a loaded snapshot from the loader's arena to the worker's would nearly double memory first.
  jemalloc's `arenas.lookup` takes the global lock that statistics hold, so the page pool records each page's arena.
- **Nearly everything has to move.** After deleting 90%, a share s of immovable bytes costs 9s. So the headers
  of containers, tree nodes, deques, small B-trees and long strings moved from `new` to the data arenas.
- **Caches keep slabs too.** 4 MiB of recycled 128-byte entries can keep 32,768 slabs, or 1 GiB. A pass begins by
  freeing them and the thread cache.
- **khugepaged can undo the work.** With the default `max_ptes_none` of 511, it makes a huge page wholly resident
  if any part is, at up to 16 MiB per 10 s, and jemalloc does not know. No short test shows that. Mappings with over
  1/64 of holes now get `MADV_NOHUGEPAGE` until they are refilled. Advice for single pages could exceed `vm.max_map_count`.
- **jemalloc adds a page to allocations from 16 KiB on**, which is up to 25%. I tried `cache_oblivious:false`, and
  Debian's 5.3.0 rejects it as an invalid option, which may be why it changed nothing in [allocator.md](allocator.md).
  Such allocations are now page-aligned in ordinary pages, where the extra page is never touched.

## Safety

| Holder of a pointer | Rule |
|---|---|
| An undo record | The key's entry stays. Its container may move, because inverses are copies. |
| A snapshot, a slot move, or an old entry of a renamed key | A `Value` with several references stays. Its contents may move, because captures resume by hash, rank or index. |
| A fork or a `COPY` | Layered values and shared string buffers stay. |
| The pass itself | It keeps only names and hash positions between steps. |

Real slabs rarely qualify in a small test, so the tests use a policy that moves every allocation and overwrites
the old one. It runs inside the model tests of the containers, the database, snapshots, exports and forks, after
each write of the command tests, and in the simulator.

## The limit on every node

| Option | Outcome |
|---|---|
| A full replica stops applying | It would never reach the deletions that free it. |
| A fixed share of the limit for each shard | Refuses a large shard while its node has memory. |
| Replicas report through the log nodes | Prompt, but puts memory into the log protocol. |
| Resident memory in the status that data nodes already exchange | Chosen. Crossing the limit is sent at once. A command reads one more integer. |

An unreachable node does not count, or a dead machine could stop writes for good. `CONFIG SET maxmemory`
still limits the counted data, so that it takes effect with its reply, as clients of Redis expect.

Peak resident MiB of the fullest node under a limit of 192 MiB, one run each:

| Test | Before | After |
|---|---|---|
| Writes to the shards that have a replica on one node | 272 | 193 |
| Filling one shard, then restarting a replica | 220, before any requested snapshot | 235 at first, then 192 |

I first blamed a rebuild's overshoot on the old database being freed beside the new one, and made loads wait for that.
The test restarts the process, so it has no old database, and it still overshot. The cause was 16 loader threads with
about 3 MiB each. A load now has at most one thread per 256 MiB of `max_memory`.

## Tokens

A token stored its whole name, typically a hash tag and a UUID. It now stores 16 bytes of SHA-256, which takes a
53-byte token with an integer reply from 110 counted bytes to under 70. XXH3 would be
faster, but a user could construct a collision with another user's token and suppress that write. A lookup also
tries the unhashed name, for tokens of earlier releases.

At the limit, a command that cannot add data may store its token. Omitting the token instead would let a resent `LPOP`
remove a second element. The cost is that such tokens can grow past the limit until they expire.

## Later changes

Client buffers no longer count against writes, and values that keys share now move. See [memory-budget.md](memory-budget.md).
Far from the limit, reclaiming now starts later and is paced. See [compression-latency.md](compression-latency.md).
