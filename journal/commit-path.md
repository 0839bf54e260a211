# Taking mechanisms out of the commit path

This work continues in [commit-path-limits.md](commit-path-limits.md).

## Problem

Version 0.2 had fifteen settings for the request path and five mechanisms that delay a write on purpose. Together they gained nothing
over 9d4fcc2 ([peak-latency.md](peak-latency.md)). Most had been measured together, or beside other load.

## Method

Starting and loading a cluster for each variant takes five times as long as measuring it, and two clusters differ by more than most variants do.
A temporary build therefore read its switches from shared memory, and the generator changed them between measurements of about one second,
in random order on one running cluster. Each variant was measured three or four times. Such short windows miss rare stalls,
and resolve about 0.1 ms at density and 0.4 ms at the peak. There were three series, each on a fresh, idle 32-vCPU EPYC guest.
**Only figures within one table are comparable.** The floor's p99 was 2.5 to 2.85 ms. The peak has 300,000 players and density 100,000 to 150,000.

## Each mechanism of version 0.2, turned off alone

| Variant | Peak: write p99 (ms) | Data + log cores | Density: write p99 (ms) | One shard: thousand writes/s |
|---|---|---|---|---|
| Version 0.2 | 4.16, 4.16, 4.52, 6.23 | 11.0 + 3.8 | 3.38, 3.34, 3.34 | 205, 208, 192 |
| No input batching | 4.19, 4.16, 4.46, 5.44 | 11.1 + 3.8 | 3.18, 3.08, 4.13 | 157, 177, 181 |
| No deferred appends (`AppendChannel`) | 4.65, 4.39, 5.05, 5.70 | 11.2 + 3.8 | 3.38, 3.31, 3.44 | 187, 196, 194 |
| No deferred syncs (`SyncScheduler`) | 4.92, 4.39, 5.05, 6.03 | 11.3 + 3.7 | 3.31, 3.44, 3.38 | 197, 181, 185 |
| No interval between confirmations | 4.46, 4.65, 4.92, 5.70 | 11.3 + 3.7 | 3.41, 3.41, 3.47 | |
| No urgent polling | 4.52, 4.39, 4.46, 6.88 | 11.5 + 3.8 | 3.34, 3.38, 3.38 | 194, 174, 186 |
| No deferred replay (`FeedDeferrer`) | 4.65, 4.39, 5.11, 5.70 | 11.0 + 3.7 | 3.31, 3.34, 3.38 | |
| No `ThreadConfiner` | 4.52, 4.59, 4.39, 4.46 | 11.1 + 3.8 | 3.41, 3.41, 4.00 | |
| No pinning | 4.92, 4.39, 4.78, 6.55 | 11.3 + 3.7 | 3.38, 3.34, 4.00 | 160, 165, 169 |

At the peak, every range overlaps that of the first row, and the fourth repetition was slow for nearly all variants. The last column varied
with a [fault in the order of an iteration](saturated-shard.md), whose fix gained more than any of its rows loses. Input batching cost 0.13 to 0.18 ms at the median.

Three mechanisms showed their gain only on the load that they were built for, in the second series:

| Mechanism | Load | Write p99 with it (ms) | Without it |
|---|---|---|---|
| Urgent polling | 1.4 million operations/s on two workers per node | 8.5, 9.2, 9.2 | 14.4, 11.5, 10.2 |
| Deferred replay | The same. Without it, feeds below 16 KiB were applied at once. | 8.5, 9.2, 9.2 | 11.5, 11.4, 12.1 |
| `ThreadConfiner` | The peak with constant snapshots, and the log in RAM | 4.3, 4.9, 4.7 | 5.4, 5.2, 5.0 |
| | The same on the disk | 6.3, 6.0, 5.2 | 5.6, 6.2, 7.0 |

## Choice

**An iteration of the event loop is the only batch.** It grows with the load by itself. Commit bce800a has everything that was removed.

| Mechanism | Decision |
|---|---|
| Input batching, deferred appends and deferred syncs | Removed. Early replies also put every member on the critical path. |
| The interval between confirmations | Removed. Once input was not batched, density had a write p99 of 3.08 to 3.15 ms without it against 3.18 to 3.44, a read p99 of 0.53 against 0.73, and no more cores. |
| The io_uring backend | Removed. It served 74,000 to 80,000 operations/s on a hot shard against 270,000 to 293,000, on one core, so it evidently never offloaded a socket. |
| Moving copies between workers | Removed. In one run of the `skewed` load, write p99 was 4.5, 4.9 and 4.7 ms before moves were allowed, and 4.7, 4.5, 4.1, 4.1 and 5.0 afterwards. That may be a gain of 0.5 ms, but a move aborts `WATCH`, and gateways would have had to follow it. |
| Urgent polling, deferred replay and `ThreadConfiner` | Kept, for the second table. |
| `log.min_append_interval` | Kept, and off. 300 µs saved 0.1 to 0.3 log cores. The simulator also uses it to keep entries open. |
| `log.feed_interval` | Kept, on the weak evidence of [append-pacing.md](append-pacing.md). Neither 0 nor 8 ms changed the peak, and it delays no write. |

## The work per request

| Change | Result | Kept |
|---|---|---|
| A confirmation inside a slice flushes only the log's sockets, and not the clients' | Write p99 7.6 to 8.3 ms against 8.5 to 9.2 on two workers | Yes |
| Profile-guided and link-time optimization | Pipelined `SET`: 1.18 to 1.22 million/s against 1.15 to 1.18. At 1.2 million operations/s on two workers, write p99 5.1 to 5.6 ms against 6.3 to 7.1. | As `scripts/build-profiled`. It takes twice as long and runs a cluster, so `make` does not use it. A log node exits without writing its profile. [profile-guided-build.md](profile-guided-build.md) supersedes this. |
| Only one confirmation request in flight | 0.1 ms slower at the peak's median, and within the noise on two workers | No |
| Reno instead of BBR on every socket | No change on any load. I had suspected pacing, but 94% of the sockets never leave BBR's startup phase. | No |

I expected savings in clock reads, message decoding and the work per shard. In a profile of saturated nodes they have 1.6%, 0.5% and about 1%
of the samples, which is below what these runs resolve, so they were left alone. The kernel has 50%, copying 2.8% and prefetching 5%.

## Distance to the roofline

At the peak the workers spend 5.2 cores on sending, 1.0 on receiving, 3.0 on executing and 1.2 on replay, and the three log loops take one core each.
A send on loopback includes the receiver's side of TCP. Execution and replay alone need 4.2 of nine cores, and the log loops nearly three more.
That leaves about two for sockets, which suffices only with batches whose wait breaks the latency limit.

A write's median is 3.13 ms against a floor of 2.42. Of the difference, 0.45 ms is in the commit and 0.2 ms in the worker's queues.
The p99 of 3.9 to 4.5 ms misses the limit by up to 0.6 ms. With the log in RAM, the median fell by 0.4 ms and the floor by 0.33, so the disk is not the main cause.

## Large values and snapshots

| Load | Write p99 on the disk (ms) | With the log in RAM |
|---|---|---|
| Small writes beside 100 MB/s of 256 KB values | 5.0, 4.5, 4.5 | 3.5, 3.2, 3.2 |
| The peak with constant snapshots | 5.2, 5.2, 5.4 | 4.3, 4.9, 4.7 |
| The peak without snapshots | 4.9, 5.1, 4.7 | 4.9, 4.3, 4.5 |

Both kinds of bulk data delay small writes mostly in the one disk queue that the three log nodes of a local cluster share. Smaller requests did
not help: 64 KiB for large entries gave 4.9 to 5.4 ms, and 32 KiB for snapshots 4.9 to 8.1. Neither did four syncs in flight (4.9 to 5.6), or
snapshots at 30 MiB/s (5.0 to 6.4). Nothing was changed for these loads, and a disk for each log node was not measured.

## The result against version 0.2

Commits c9a3b9b and bce800a ran alternately on one idle machine, with the same relay and generator. The third run of the new version had up to 0.4 cores of steal. No request failed.

| Scenario | Figure | New | Version 0.2 | Valkey |
|---|---|---|---|---|
| `peak`, 60 s | Write p99 (ms) | **6.42, 6.16, 8.26** | 4.98, 4.65, 4.92 | 0.80, 0.58, 0.80 in 4 s, with 9 shards |
| `density`, 4 s | | 3.11, 3.05, 3.28 | 3.41, 3.34, 3.47 | 0.25, 0.29, 0.28 |
| `peak-site` against `peak-direct`, 4 s | | 8.52, 8.13, 9.44 | 8.65, 8.65, 9.04 | |
| The same, with six relay threads instead of three | | 10.49, 8.00, 11.93 | | |
| `density-site` against `density-direct`, 4 s | | 3.80, 3.74, 4.06 | 5.70, 5.44, 5.57 | |
| `writes`, 2 s | Thousands per second | 301, 316, 262 | 165, 150, 140 | |
| `hot`, 2 s | | 317, 331, 298 | 289, 295, 290 | 230, 242, 240 |
| The capacity of nine cores | | 222, 148, 222 | Below 148 | 2,400 in each |

**The peak is worse than before, and the short windows above could not show it.** They had 3.9 to 4.5 ms. Compression begins only when keys have been idle for 30 s.
On another machine, 60 s without compression gave 4.65 and 4.39 ms, and the run with it in between gave 6.23. Which part of compression costs that was not traced.

Valkey's p99.9 at density was one second in every run, probably from connections that it had not yet accepted. That may also lower its rate in the two seconds of `hot`.
Commit 9d4fcc2 served 340,000 to 376,000 operations/s in `hot` in the first series, without confirming reads, so that loss is not shown to be recovered.
The forwarding path was measured here but not tuned.
