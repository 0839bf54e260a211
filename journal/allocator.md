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
mimalloc was not measured.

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

## Choice

A data node returns free pages only when they exceed 8 MiB and 2% of its heap, checked every second. The
game's data keeps most of its huge pages, and a flush still returns its memory. The string target is met
within the noise, not clearly. The pure string load still loses most huge pages, because its connections
free more than 2% of so small a heap. Extent hooks that return only whole huge pages would avoid both, but
give no bound on the resident size, and were not built.
