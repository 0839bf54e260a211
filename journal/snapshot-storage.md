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
of 128 KiB, evenly spaced, one in flight per node, for the read-back too. **Its effect on latency has
not been measured on an idle machine.** On a loaded one the p99 ranged from 3 to 81 ms, which says
nothing, and uploads ran at 51 to 119 MiB/s.

## Refilling an empty node

| Version | Data | Refill | `dd` on the same disk | Machine |
|---|---|---|---|---|
| At the snapshot rate, with read-back (0d724b6) | 800 MiB snapshot | 287-292 MiB/s | 1.1-1.9 GB/s | Idle |
| At the rebuild rate, no read-back | 800 MiB snapshot | 389-450 MiB/s | 735-801 MB/s | Loaded |
| The same | 2,400 MiB snapshot | 307 and 191 MiB/s | 449 and 625 MB/s | Loaded |
| Log entries only, one run | 488 MiB | 279 MiB/s | | Loaded |

That is 32 to 72% of `dd`, mostly about 55%, so **the target of 70% is missed**. The source reads from
the same disk here, and the time includes the election. Log entries cannot exceed 50%, because they
pass through the journal and are written twice. Copying whole segments would remove that; not built.

## Convergence instead of a protocol

The uploader stores the snapshot in two sites and then asks for the trim. Nothing resumes an
interrupted upload. Instead each member asks the others for their snapshots once a second, copies a
newer one, and trims when another site has its own. The same loop covers a crashed uploader, a dark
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
