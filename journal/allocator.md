# The allocator and huge pages

## Problem

The data is hundreds of millions of small allocations. Lookups miss the TLB, every byte of slack counts
against 142 bytes per string, and a commit frees thousands of scattered entries at once. All figures are
from a shared machine (load 40 to 100), with 5 million 100-byte strings unless stated.

## jemalloc, glibc and huge pages

`store_benchmark`, three rounds with the variants running side by side, CPU ns per operation:

| Variant | GET | GET, prefetched | SET, prefetched |
|---|---|---|---|
| jemalloc with huge pages | 914, 971, 940 | 171, 193, 201 | 634, 476, 424 |
| jemalloc with 4 KiB pages | 1,185, 1,109, 1,089 | 244, 213, 217 | 317, 734, 484 |
| glibc | 1,170, 1,224, 1,396 | 255, 382, 403 | 916, 784, 907 |

Huge pages save about 15% of a lookup. For SET the noise hides any difference. Their cost is the first
touch: the slowest insertion took 12 ms with them and 3 ms without (sorted-set-layout.md has more).
The last sections compare the allocators in the whole server.

## Slab sizes

jemalloc gives the 128-byte class one-page slabs, each with over 128 bytes of metadata. Eight-page slabs
cut the resident size from 143.7 to 139.8 bytes per key in the microbenchmark.

## Recycling overwritten entries

In a profile of the primary under pipelined SET, allocation and freeing took 37%. A commit overflows the
thread cache, so each entry went back to a different full slab, and the next SET took a cold one. The
microbenchmark had hidden this, because it committed a few writes at a time. Each database now keeps up to
4 MiB of overwritten entries in per-size stacks, and the undo record carries the size, so a commit does not
read the old entry. Deleted entries are not kept, because each would pin its slab. The gain was not
measured on its own.

## The huge pages were gone

I assumed that `thp:always` settled the matter, and the microbenchmark agreed because it ran within the
10 s that jemalloc waits before it returns free pages. `AnonHugePages` of a real data node, 12 s after a
load, showed otherwise. Returning one 4 KiB hole splits the 2 MiB page around it.

| Policy | Strings: bytes per key after 1.5 s and 12 s | Strings: in huge pages, of 700 MB | Game: in huge pages |
|---|---|---|---|
| jemalloc's default | 150.9, 140.4 | 121 MB | 43 of 470 MB |
| Return after 1 s | 139.8, 139.7 | 100 MB | 18 of 470 MB |
| One-page slabs, which fill holes | 152.5, 144.2 | 600 MB | |
| jemalloc's `hpa:true` | 148.2, 148.2 | 20 MB | |
| An arena for table cells | 142.5, 141.8 | 129 MB | |
| That, and never return | 150.4, 149.7 | 741 MB | |
| That, and return above 32 MiB and 4% | 145.8, 145.4 | 338 MB | 500 of 470 MB |
| That, and return above 8 MiB and 2% (chosen) | 142.2, 142.2 | 141 MB | 760 of 930 MB |
| That, and return above 8 MiB and 1.25% | 143.5, 143.0 | 227 MB | 270 of 930 MB |

One run each, on the primary; the game's sizes are counted bytes, so buffers can put the huge pages above
them. Replicas were 0.4 to 1.6 bytes per key lower in the last two rows.

I first blamed the table cells alone: 16,384 tables outgrow each size class at the same moment and free
50 MB. Their own arena removed the 10 bytes per key just after a load, but not the splitting, which any
freed buffer causes too.

That policy shipped in 0.1.0. It left three problems, found by profiling the primary:

- Only 60 to 230 MB of 730 stayed in huge pages, and a string took 143 to 145 bytes.
- 30% of a primary that served 64 KiB reads, pinned to one core, was `futex` calls. With decay off, jemalloc's
  background thread sleeps without a timeout, so every large `free` woke it.
- The first touch of each huge page stalled the worker for 3 to 17 ms.

## Data apart from buffers

Commit "Keep stored data in prefaulted huge pages, apart from buffers". Entries, values and the elements of
containers have their own arenas and thread caches, which take 2 MiB at a time from a pool. A thread keeps two pages of
the pool resident. Everything else has ordinary pages and jemalloc's own decay.

| | Before | After |
|---|---|---|
| In huge pages, after loading 5 million strings | 60 to 300 of 725 MB | 650 to 680 of 700 MB |
| Resident bytes per string, 1.5 s after the load | 143.3, 143.8, 144.5 | 141.7 to 142.5 in five runs; 141.5 to 141.7 in three with the final decay |
| Commands over 1 ms while loading 3 million strings, two runs | 185 and 161, up to 13 ms | 2 and 9, up to 2.7 ms |
| CPU per 64 KiB `GET`, median of five | 42 µs | 33 µs (Valkey 31) |
| CPU per pipelined `SET` and `GET`, median ratio of six pairs | 1 | 0.97 and 0.96 |

Memory that a flush has returned is reused without prefaulting, so refilling it can still stall.

Rejected without building: `oversize_threshold:16384`, which also separates buffers, but into one arena with one lock and
with eager purging in every process; and a purge hook that refuses partial huge pages, after which jemalloc no longer
counts them, so nothing bounds the resident size.

## The last bytes per string

Counted memory is 139.2 bytes. Resident bytes per key in `store_benchmark`'s fill, one run each:

| Variant | Counted | Resident |
|---|---|---|
| Chosen | 139.2 | 141.3 |
| Key tables up to 7/8 full instead of 13/16 | 138.4 | 141.1 |
| 16-page slabs for 128 bytes, to halve their metadata | 139.2 | 145.2 |
| That with `cache_oblivious:false` | 139.2 | 144.9 |

Both ideas failed. The fuller tables leave partly used slabs in the size class that most tables have just outgrown.
With 16-page slabs, jemalloc's statistics show one slab of every huge page unused. I blamed the page of padding in its
extent size classes, but turning that off changed nothing, and the cause is not known. The server adds buffers that have
not decayed yet, 0.8 bytes per key with a decay of 1 s, so the decay is 400 ms. The margin to 142 bytes is 0.3 to 0.5.

## Allocators and huge pages on the game workload

One shard, 500,000 players, 200 connections x pipeline 64, each variant alone against the chosen one. mimalloc 2.0.9 ran with
`MIMALLOC_LARGE_OS_PAGES=1`. glibc ran with `glibc.malloc.hugetlb=1`, which gave the workers' arenas no huge pages. Both
kept the recycling of entries. "User time" is the ratio that [request-cost.md](request-cost.md) explains, median and range of
seven alternating runs (four for `GET`).

| Variant | User time, game | User time, `GET` | Bytes per string, two runs |
|---|---|---|---|
| jemalloc with huge pages | 2.03 (1.92-2.27) | 1.73 (1.70-1.79) | 142.3, 141.8 |
| jemalloc with 4 KiB pages | 2.34 (2.09-2.40) | 1.93 (1.90-2.05) | |
| mimalloc | 2.15 (2.03-2.28) | 1.72 (1.67-1.79) | 143.2, 143.6 |
| glibc | 2.55 (2.35-2.74) | | 161.6, 161.5 |

mimalloc is as fast as jemalloc within the noise: its plain CPU time was 12% lower on the game and 23% higher on `GET`.

## Choice

[huge-pages-for-buffers.md](huge-pages-for-buffers.md) later gave each worker a fixed amount of huge pages for its buffers too.

jemalloc, with data in prefaulted huge pages. It takes 1.4 bytes per string less than mimalloc, Debian has it as a static
library, and its extent hooks make the prefaulting possible. Free data pages are returned when they exceed 8 MiB and 2% of
the data, checked every second.
