# Why compression slowed writes

## Problem

Over 60 s of the peak, write p99 was 6.4 ms with [compression](compression.md) and 4.4 to 4.7 ms without. The first measurements had missed that, because they lasted
6 s and compression begins after 30 s. I expected the cause on the workers, in scanning, serializing and decompressing. Those take about 3% of a worker.

## Method

On an idle 32-vCPU EPYC guest, a script printed each second's write p99 beside one data node's counters: CPU time, run queue wait and page faults by thread, memory in huge pages,
and the machine's TLB shootdowns and steal. The first 30 s of a run are its own control. Steal of 0.2 cores adds about 1 ms, so each figure needs that column.

## Causes

| Cause | Evidence | Change | Its own effect |
|---|---|---|---|
| Returning scattered free pages splits huge pages. | At the peak, returning 28 MB lowered the memory in huge pages from 935 to 376 MB for good, and `prefetch_all` took 30% longer. | Reclaiming starts at 15% of waste, instead of 2% of free pages or 5% of fragmentation. | The peak and density keep all huge pages. A run in which `madvise` was refused had 4.85 ms, with 5.3 ms during the wave of compression. |
| Each returned range interrupts every worker. | While 5 GB of players were compressed, there were 160,000 to 220,000 shootdowns a second for 15 s. | Pages are returned after the data has stopped shrinking and was defragmented. | 3 GB caused 0.35 million shootdowns in all, where 5 GB had caused 2.8 million. |
| | That left one second with a p99 of 12 ms. | The thread sleeps seven times as long as each call takes. | There are 22,000 a second, and those seconds are no slower than their neighbors. |
| Compression threads ran on the cores of event loops. | They waited for the five unreserved cores, so `ThreadConfiner` released all cores. The workers of one node then waited 0.5 to 0.7 s per second. | They never get a reserved core, and their wait does not count. | The workers wait 0.01 s per second. Write p99 during a wave of 3 GB fell from 13.4 to 5.8 ms. |
| Each batch had new buffers. | The workers' page faults rose from 800 to 2,500 a second. | A node reuses batches of 64 KiB. | They stay at 700 to 900. |
| Small gains were taken. | At the peak, 179,000 keys were compressed after 78 s, and the count was still rising. | A key must save 40% or 384 bytes, and patterns that fail are only sampled. | The count settles at 41,000. |

I first blamed the scheduling class for the third cause, and gave background threads `SCHED_BATCH` and a long time slice. The wait of 0.5 to 0.7 s was measured with that in place.
Linux puts each session into its own scheduling group, so a priority has no effect against another node's threads. The class was kept for the threads of one process; its own gain was not measured.

Reusing buffers within one copy and one pass was not enough either. With 64 copies on a node, the workers still had 19,000 page faults for 143,000 keys.

## Result

| Load | Write p99 with compression (ms) | Without |
|---|---|---|
| `peak`, 60 s, with all changes | 4.33 | 4.39 |
| `peak`, 64 s, before the confinement and the pacing | 4.46; 5.31 with 0.1 cores of steal | 4.46 |
| `density`, 80 s, also before them: each second after the first 30 | 2.9 to 3.3 | 2.9 to 3.2 in seconds 5 to 30 |
| `hot` at 280,000/s, 70 s | 46 | 264 |
| Players, 168,000/s, with a third of the requests for compressed keys, 6 s | **5.57**; 19.4 with 2 to 4 cores of steal | 3.28; 5.37 with 0.9 cores of steal |
| The same without lent sockets | 5.51, 6.49 | |

The regression of the peak is gone. `hot` saturated that machine either way, and had fewer than 500 compressed keys.

**With 30% of the requests for cold keys, writes miss the limit of 3.6 ms.** Reads meet it, with 2.4 to 3.2 ms in the runs without steal. That load is `density` with `bench.workload=players`,
40,000 players, `bench.cold_fraction=0.3` and no snapshots. With so few players, keys are cold only with `compress_after = "600ms"`, which also makes the scan and the recompression more frequent than by default.
The wait for the socket, the queue and the commit each grew by 0.2 to 0.6 ms at p99, so no single stage explains it. On a busy machine, opening a key took about 25 µs, of which 70% was zstd.
With the default of 30 s and 60,000 players, the seconds after the first wave had a median p99 of 3.5 ms, but far fewer requests met a compressed key.

## Not chosen

| Option | Outcome |
|---|---|
| A longer `compress_after` | It would only move the wave out of the benchmark. |
| One compression thread per node | Write p99 during the wave of 3 GB was 4.6 instead of 5.8 ms, in one run each with 0.1 to 0.5 cores of steal. It limits a node to about 100 MB/s, whatever its size. |
| `sched_yield()` after each value | It gave 5.3 ms, which is within the noise. |
| Emptying whole huge pages, so that the others stay huge | Not built. jemalloc refills a partly used slab before it takes a new one, so that needs three passes over the keys instead of one. |

After a wave that frees most of a node's memory, its data therefore lies in ordinary pages until the copy is next rebuilt. By [allocator.md](allocator.md), that costs about 15% of a lookup.

## Memory

These are resident bytes per logical byte of 20,000 players (1 GB), from `bench/player_memory.py`, which [compression.md](compression.md#memory) describes.
The three public sets were first opened after the thresholds above were chosen. Each is every distinct JSON object of 200 to 1,200 bytes in its source.

| Records | KeelKV, before and after the confinement and the pacing | Tuned Valkey | Target |
|---|---|---|---|
| Generated JSON | 0.351, 0.363 | 1.171 | 0.38 |
| 28,158 football match events, from the test files of `PySport/kloppy` | 0.343, 0.333 | 1.177 | 0.38 |
| 7,389 Hypixel SkyBlock objects, from `NotEnoughUpdates/NotEnoughUpdates-REPO` | 0.370, 0.371 | 1.177 | 0.38 |
| Generated Protobuf | 0.556, 0.559 | 1.177 | 0.58 |
| The match events, converted to Protobuf's wire format | 0.470, 0.462 | 1.195 | 0.58 |
| Already compressed | 1.074, 1.060 | 1.176 | 1.18 |

The public sets of the first entry were not measured again, so it is not shown that these changes caused the lower figures. About 0.085 of each figure is not data, among it
21 MB of allocator metadata for the uncompressed peak. Bytes per string, string with a deadline, hash and sorted-set member were 140.0, 139.8, 413.3 and 42.6.
