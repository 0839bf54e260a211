# Sorted-set layout

## Problem

A leaderboard has up to 40 million members, and must give a rank, a score update and a deep page in
logarithmic time. The memory target allows 44 bytes for a 12-byte member with its 8-byte score, so 24 bytes for all
structure. The speed target asks for three times Valkey's rate. On this machine a random read costs 400 to 600 ns, so the
roofline is the number of *dependent* cache misses.

## Options

The first three rows are arithmetic. They were not built, because they cannot meet the memory target.

| Layout | Bytes per member | Dependent misses of a rank |
|---|---|---|
| Member in its own allocation (32), index of pointers (10), leaves of pointers at 70% (11) | 53 | Index, member, then a descent that reads other members |
| Member and leaf number in an arena (17), index (10), leaves of score and 6-byte pointer (17.5) | 44.7 | Index, member, leaf, parents |
| Member and score in an arena (21), index (10), leaves of score prefix and pointer (13) | 44.5 | Index, member, descent |
| **Member and score inside the leaf (24 plus rounding), index from hash to leaf number (10)** | **38.7 measured** | Index, leaf address, leaf tags with the parent, record |

The usual objection to the last layout is that members move when a leaf splits, so nothing can point to
them. The index therefore points to the leaf, and holds 32 bits of hash in the space that a 32-bit leaf
number leaves free. This has three more effects:

- The index grows without reading any member.
- Leaves can be reallocated to their size class, so a half-full leaf wastes nothing.
- A rank is summed from the leaf upward and compares no keys. Leaderboards have many ties.

The price: a split rewrites 32 index slots, and an update moves about 1 KiB inside two leaves.

## Measurements

`build/container_benchmark` with huge pages, 5 million members, uniformly random, CPU ns per operation as median
(range) of three alternating runs. Other builds shared the 32-core machine (load 35 to 50), so differences
below about 15% mean nothing. This table was taken before the compiler problem below was found.

| Leaf size, fanout | Rank, batched | Update, batched | Page of 100 | Bytes after updates |
|---|---|---|---|---|
| 32, 32 | 706 (656-717) | 2,258 (2,235-2,475) | 4,170 (4,050-4,502) | 42.5 |
| 48, 32 | 728 (615-823) | 2,275 (1,986-2,363) | 3,237 (3,097-3,540) | 40.8 |
| **64, 32** | 673 (411-716) | 2,036 (1,989-2,392) | 2,942 (2,928-3,249) | 40.0 |
| 128, 32 | 660 (564-750) | 2,439 (1,920-2,819) | 2,433 (1,758-2,623) | 38.3 |
| 64, 16 | 734 (531-815) | 2,555 (2,374-2,693) | 3,115 (2,801-3,444) | 39.8 |
| 64, 64 | 642 (536-657) | 1,986 (1,940-2,283) | 2,819 (2,705-2,979) | 39.6 |

I expected small leaves to make updates faster, since they move fewer bytes. They did not: the tree has twice
the nodes, and more of them miss. Fanout 64 is not measurably better than 32, and doubles the 1.7 KiB root of
every set above 128 members. The variants are the constants `kMaxLeafMemberCount` and `kMaxChildCount`.

Each change by itself:

| Change | Before | After |
|---|---|---|
| Prefetch the lookups of 32 requests level by level: rank | 1,283 (1,217-1,377) | 420 (385-446) |
| The same: update | 2,403 (2,373-2,704) | 1,929 (1,843-2,058) |
| Prefetch the whole leaf that a member leaves: update, batched | 2,036 (1,989-2,392) | 1,881 (1,588-1,980) |
| Bulk load, index prefetches interleaved instead of in bursts (five runs; within the noise) | 138 (132-232) | 127 (93-201) |

**The compiler removed prefetches.** The first batched version reached only 617 ns (373-682) per rank. A profile
of the server showed the time in the levels that should have been loaded already, and the disassembly had no
prefetch instruction there. g++ 12 treats a function that only calls `__builtin_prefetch` as free of side
effects and drops the call. It had also dropped two of seven prefetches in the keyspace's batch lookup.
`prefetch_line` adds an empty `asm volatile`.

**Lookup first or descent first.** An update first descended to the new leaf, to overlap that with the member
lookup. Looking up first lets an update that stays in its leaf skip the descent. With uniformly random scores
it costs 3,075 (2,632-3,307) against 2,375 (2,129-2,443) unbatched, and the same batched: 1,931 (1,666-2,201)
against 1,827 (1,612-1,963). A busy worker always batches, so lookup first was kept. Commit 7393102 has the
other order.

With 40 million members, one run: rank 406 batched and 1,481 alone, update 2,374 and 3,698, page of 100 3,673,
bulk load 304, 38.9 bytes per member.

**Stalls during growth.** While growing to that size, the 99.99th percentile of an insertion was 73 us, but the maximum
was 12 ms. I first blamed preemption; the thread's CPU time showed the same. Timing groups of 32 insertions, with
their page faults, gave:

| Pages | Groups over 3 ms | Worst |
|---|---|---|
| Huge, two runs | 296 and 42 | 16.7 and 12.8 ms |
| 4 KiB, one run | 1 | 7.4 ms |

The worst groups grew the set by at most 34 KiB and had a page fault, so no operation of the tree or the index is the
cause. The kernel's `compact_stall` counter did not move in the second run, and touching 6 GiB of huge pages a few
minutes earlier never took over 2 ms per fault. The likely cause is the hypervisor backing 2 MiB of guest memory for
the first time; that is not confirmed. Faulting memory in ahead of the worker, on another thread, hides it: see
[allocator.md](allocator.md).

**Range removals.** Removing 1 million of 5 million members took 158 ms at the client. Cutting the
remaining 4 million down to the top 1,000 took 10 ms including the commit, because that case builds a new set from the
members that stay and frees the old one in the background. At first only the command did that, when it removed eight times
as many members as it kept, and it logged the members that stayed. Now the primitive does it from half of the set on, so the
record holds only the bounds. Execution time in ms from the slow log, 2 million members, two runs:

| Removed | 10% | 40% | 60% | 85% | 99% |
|---|---|---|---|---|---|
| Before | 46, 50 | 336, 337 | 226, 227 | 467, 713 | 3, 4 |
| After | 54, 47 | 173, 159 | 72, 87 | 44, 30 | 2, 2 |

The 40% case takes the same path in both; its gain came with the changes to the heap, and was not isolated. A removal
costs about 220 ns per member and a copy 100, so a middle-sized removal still blocks the worker. Making it logarithmic needs
a digest per leaf, a member index that tolerates stale slots, and undo by reattaching subtrees. That was not built.

End to end, one run of `bench/compare` on the shared machine, before the prefetch fix: 257,000 ZADD/s
against Valkey's 65,800; 656,000 ZREVRANK/s against 111,000; 40.8 resident bytes per member against 69.2.
`docs/performance.md` has the current figures.

## Distance from the roofline

A batched rank needs four random locations. At 47 ns each that is about 190 ns, against 420 measured. An
update took the misses of its descent and of its new leaf one at a time, a quarter of the primary's time in a profile of
pipelined ZADD. The scheduler now parses the score of a ZADD ahead, and replay reads it from the effect, so a batch
prefetches the last inner node, then the leaf's identifier, then both leaves. Together with hashing the key once (10% of
a `GET`), that cut the CPU time of a ZADD by 20% in seven alternating runs. ZINCRBY has no new score before it
executes, and still takes those misses.
