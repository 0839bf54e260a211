# Snapshots and repair on the log nodes

## Problem

A log node receives, serves, verifies and deletes files of tens of gigabytes on the disk and in the
process that acknowledge every write. It must also end up with an intact snapshot and a trimmed log
whichever step was interrupted. The benchmark is that of [log-storage.md](log-storage.md): three log
nodes on one disk, with 10,000 records/s.

## Keeping bulk transfers away from commits

Snapshots use a second port with its own event loop and threads. On the first port, each megabyte
would be copied by the thread that handles appends. Moving an accepted channel to another loop would
have avoided the port, but not with io_uring receives in flight.

That leaves the disk. On an idle machine, during an upload to all three nodes (median of three runs):

| Version | Limit | p50 us | p99 us | Upload MiB/s |
|---|---|---|---|---|
| No snapshot | | 614 | 974 | |
| Direct writes of 1 MiB (0d724b6) | 400 MiB/s | 2,195 | 14,942 (9,830-36,175) | 204 |
| Direct writes of 256 KiB (33752f6) | 400 MiB/s | 1,146 | 2,359 (2,326-3,080) | 165 |
| 1 MiB | 50 MiB/s | 622 | 4,063 | 47 |
| 256 KiB | 50 MiB/s | 696 | 2,392 | 47 |

The upload rate includes reading the file back. The second commit also changed segment writeback,
which is nearly idle at this load.

I had expected the rate limit to be what matters. At an eighth of the rate, the p99 was no better:
the limiter spaced whole sections, and each section still went to the disk in one burst, on all three
members at once. Pacing therefore moved below the file interface (`paced_file_system.cc`): requests
of 128 KiB, evenly spaced, one in flight per node, for the read-back too. A whole cluster then had a
write p99 of 1.22 times that without a snapshot.

## The trim was not in that figure

`cluster snapshot` returns when the logs are trimmed, and the benchmark stopped there. The files are deleted
afterwards. Once it waited for that too, the p99 was three to eight times the baseline, with stalls of 20 to
45 ms. Files were already deleted "gradually", 128 MiB per 100 ms. But the disk is mounted with
`discard`, and ext4 sends all blocks that were freed since its last commit to the device at once.

A probe that syncs 4 KiB in a loop, beside the deletion of 256 MiB (shared machine, one run each):

| Deletion | p90 ms | p99 ms | Maximum ms |
|---|---|---|---|
| None, before and after | 1.26 and 0.62 | 4.7 and 2.0 | 20 and 4.8 |
| 128 MiB per 100 ms | 2.73 | 7.1 | 22 |
| 4 MiB per 20 ms | 0.61 | 4.0 | 20 |
| 16 MiB and a sync per 80 ms | 1.66 | 9.2 | 43 |
| 4 MiB and a sync per 20 ms | 1.04 | 3.9 | 9.1 |
| 1 MiB and a sync per 5 ms (chosen) | 0.78 | 2.0 | 13 |

That is noisy, and only suggested the direction. The syncs would hold up segment writeback, so deletion
moved to its own thread. Recycling files would avoid the discards altogether, but a snapshot's size varies
and a stale segment holds valid entries; not built.

The pace of snapshots changed with it. The limit of 400 MiB/s was also the rate, so each buffer and the whole
read-back saturated the disk, although a snapshot only has to keep up with the log. The rate is now 96 MiB/s plus
twice the log's.

`bench/large_rebuild.py --workload game --keys 1000000`, on an idle machine with three log nodes on one disk.
Each figure is one snapshot and its trim, over the p99 just before it (3.2 to 3.4 ms):

| Version | Write p99 | Slowest write, ms | Snapshot, s |
|---|---|---|---|
| Deletion in steps of 128 MiB, 400 MiB/s (c460d6c) | 3.2x, 8.0x, 6.0x | 24, 45, 35 | 7 |
| The same at 100 MiB/s | 2.8x, 6.9x | 26, 45 | 10 |
| The same at 50 MiB/s | 2.4x, 1.4x | 23, 39 | 19 and 39 |
| The same at 400 MiB/s, with the files in tmpfs (baseline 2.8 ms) | 1.32x, 1.29x | 28, 8 | 7 |
| Steps of 1 MiB, 96 MiB/s (6902239) | 1.33x, 1.18x | 33, 9 | 11 |

The rate alone gains nothing until the deletion is fixed; I did not measure the deletion's fix at 400 MiB/s on the
idle machine. **The limit of 1.2x is not reliably met.** The tmpfs row says that much of the rest is not the
disk. The delay relay, which carries two copies of the snapshot beside the appends, is a suspect.

Both changes cost disk. In `test_sustained_load.py` (500 GB an hour, 1 GB of data, tmpfs), a node's peak use was
2.1 GiB before them (160 s), and 6.4 GiB after (480 s, flat within 2%).

The first snapshot after loading had one stall of about 30 ms in every row, also without a disk, that delayed no read.
Only that trim empties a full tail cache. Timing it showed 25 to 33 ms on each log node's event loop, to free
256 MiB of chunks, on all members at once. The writeback thread now frees them, and the trim takes 0.2 ms.
Three snapshots on the shared machine then had 1.16x, 0.93x and 1.37x of a noisy baseline, and slowest writes of 8 to 11 ms.

## Refilling an empty node

| Version | Data | Refill | `dd` on the same disk | Machine |
|---|---|---|---|---|
| At the snapshot rate, with read-back (0d724b6) | 800 MiB snapshot | 287-292 MiB/s | 1.1-1.9 GB/s | Idle |
| At the rebuild rate, no read-back | 800 MiB snapshot | 389-450 MiB/s | 735-801 MB/s | Loaded |
| The same | 2,400 MiB snapshot | 307 and 191 MiB/s | 449 and 625 MB/s | Loaded |
| Log entries only, one run | 488 MiB | 279 MiB/s | | Loaded |

That is 32 to 72% of `dd`, mostly about 55%. The benchmark flattered it with sections of 1 MiB, where the
game's are about 128 KiB, and hurt it with sources that read from the disk under test. It now has such sections, puts the
sources in tmpfs (`--peer-directory`), and measures the disk right after each refill. Three things were slow:

- **Entries passed through the journal,** so they were written twice, and through the event loops that
  handle commits, on both nodes. A log that is 32 MiB behind now copies whole segments over the bulk port,
  and a journal record adopts each synced file. Appending without a journal record and waiting for a checkpoint
  would have been less code, but would delay the acknowledgements of every other log on the node.
- **`std::ranges::copy` copied byte by byte.** libstdc++ 12 uses `memmove` only for a mutable source. It was
  25% of all samples in a refill, and every append went through it twice.
- **Each section was one request,** with two thread hand-offs on the source. Pipelining the requests did not
  remove those. One request now reads 2 MiB, and the receiver writes behind.

MiB/s of the refill, and of the disk in parentheses. Each figure is one run:

| Version | Machine | Snapshot of 2,000 MiB | 950 to 1,700 MiB of entries |
|---|---|---|---|
| 0.1.0 | Shared | 340 (1,117) | 491 (878) |
| Segment copies, pipelined sections, write-behind | Shared | 790 (1,843) | 855 (1,278) |
| With `memcpy` | Shared | 733 (1,352), 695 (1,646) | 981 (1,042), 842 (1,503) |
| With requests of 2 MiB (e849b4b and later) | Shared | 640 (1,016) for 1,500 MiB | |
| 0.1.0 | Idle | Failed to run | 487 (2,677) |
| c460d6c | Idle | 1,026 (3,492), 984 (2,931) | 1,304 (2,503), 1,210 (2,741) |

The shared machine was too noisy to show what the last two steps gain alone. A refill is 2.5 times as fast, and
about fills a 10 Gbit/s link. **It still misses 70% of the idle machine's disk,** whose host caches the writes: it
reaches 29 to 52%. The times include finding the leader, 0.1 to 0.3 s. The source's one bulk thread was half
busy at 750 MiB/s, copying and sending, so it cannot exceed about 1.5 GB/s. More bulk threads are the next step.

Three later runs with 950 to 1,230 MiB of entries in four logs reached 943, 811 and 917 MiB/s, or 43 to 51% of the disk, on a host that
withheld many cores. Since then, a snapshot of 256 MiB or more is read from both peers, which uses two bulk threads. Its gain has not
been measured on an idle machine. Segment copies still read from one peer.

The simulator copies segments too, through the same functions: 140 adoptions in 2,000 seeds.

## Convergence instead of a protocol

The uploader stores the snapshot in two sites and then asks for the trim. Nothing resumes an
interrupted upload. Instead each member asks the others for their snapshots once a second, copies a
newer one, and trims when another site has its own. The same loop covers a crashed uploader, a unreachable
site and a damaged file. It accepts only a snapshot whose position is in its own log, because a member
that missed a forced recovery can hold a "newer" snapshot of a discarded history.

## Repair in place

The simple answer to a bad checksum in a segment is to declare the log damaged and refill it. But
then one flipped bit costs a vote, and one on each of two members stops the shard although every
entry has two good copies. A log's end and epochs are in the manifest and are still right, so the
node keeps voting and rebuilds the file from whichever member has each entry. Snapshots are rebuilt
from sections in the same way. My first version hid a damaged snapshot from the other members, so
with three damaged copies nobody would have repaired anything.

A reader steps over a damaged entry by its size field. If that field is the damaged part, the rest of
the segment is reachable only from a later index point, and the index is lost at a restart. Searching
for the next valid header would be more thorough, but a client's value could imitate one.

## Trimming too early

At first a log was trimmed as soon as two sites had the snapshot. In a run on separate machines at
139 MB/s of log, with the network nearly saturated, replicas that lagged by seconds were overtaken by
the trim and reloaded the snapshot, which made others lag: 137 reloads in 14 minutes. A trim now waits
up to two minutes for a reader that still responds, unless the disk is short.

## A failure that was reported for ever

A copy forgot its failed snapshot when none was due at one of its checks, once a second. In a soak with
constant writes and a tiny threshold, one was always due, and another copy took them, so `cluster status`
never became clean. Earlier tests had pauses in their writes. A newer snapshot now ends the problem.
