# Huge pages for a worker's buffers and state

## Problem

Only stored data was in [huge pages](allocator.md). At the peak, a worker's sessions, streams, queues and buffers take about 25 MiB, and it touches 10 MiB of them within 100 ms.
In a guest, a miss of the TLB walks two page tables. This is a chain of dependent loads, one in each 4 KiB, on a 32-vCPU EPYC guest:

| Span | Small pages (ns) | Huge pages (ns) |
|---|---|---|
| 2 MiB | 7.4 | 3.9 |
| 8 MiB | 7.8 | 6.3 |
| 32 MiB | 48 | 9.1 |
| 128 MiB | 235 | 53 |

[endpoint-speed.md](endpoint-speed.md) had tried `MALLOC_CONF=thp:always`, and could not resolve its gain in the p99. This supersedes that verdict.

## Bounds

All rows use the profile-guided build, and the [method of its entry](profile-guided-build.md#measuring-cpu-time-in-a-loop-that-adapts).

| | Small pages | All buffers in huge pages | The code too |
|---|---|---|---|
| User time for each operation, three executables in one cluster (µs) | 4.76, 4.50, 4.23 | 4.36, 4.07, 4.06 | 4.45, 4.34, 4.10 |
| The peak on a slow idle host: write p50 (ms) | 6.49, 5.83, 5.64 | 5.96, 5.64, 4.85 | 5.90, 5.44, 5.05 |
| Its write p99 (ms) | 13.6, 10.5, 17.8 | 12.6, 11.1, 8.0 | 18.1, 9.6, 8.4 |
| 250,000 unpipelined operations/s: write p50; p99 (ms) | 3.38; 5.2 | 3.24; 4.9 | |

Huge buffers save about 7% of the user time. One sequential series on the idle host disagreed, with 5.06, 5.26 and 4.63 µs; its second run had twice the others' p99.
**Huge pages for the code gained nothing that repeats,** with or without the profile, which already packs the hot code into 1 MiB. They were a copy that a preloaded library mapped over the text.

## Design

| Option | Verdict |
|---|---|
| `thp:always` | Rejected. Each returned range splits a page, `khugepaged` makes it resident again, and every thread's arena pays. |
| No decay in the workers' arenas, and the data's rule for returning pages | Rejected without building. Buffers free 8 MiB within moments, so the pages would be split all the time. |
| A fixed region at the start of each worker's arena, which is never purged | Chosen. It is resident from the start, so no request waits for its first touch, and it does not grow. |

The region has 32 MiB, and all regions together at most 1/256 of `max_memory`, so a small node has none. A purge hook that refuses was rejected earlier because nothing bounded it. This one refuses only that region.
Stored values above 14 KiB used the worker's ordinary arena, and would have filled the region during a load. They now use another.

The region saves **5%** of the user time: 4.49, 5.08 and 4.02 µs against 4.74, 5.45 and 4.11, with three executables in one cluster on an idle host, at 1.3 million operations/s.
With 16 MiB, a lagging worker had a third of its touched pages outside the region.

The same region in the log nodes gained nothing: the peak's write p99 was 6.3 and 7.1 ms with it, and 5.8 and 6.5 without.

`Heap.OnlyBuffersInTheReservedPagesStayResident` is the test.
