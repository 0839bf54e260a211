# Snapshots without fork

## Problem

A shard of 31 GB needs a consistent copy at one LSN, with no stall over 10 ms and at most 5% more memory.
One key can hold 40 million members. A slot move needs the same on a primary, and so does a shard whose
replicas are down.

## Options

| Way | Why not, or result |
|---|---|
| `fork` | Not built. The pause is proportional to the whole process, which holds many shards, and with huge pages one write copies 2 MiB. |
| A temporary extra copy | Not built. It doubles the shard's memory. |
| A fuzzy scan, repaired by replaying the log | Not built. Effects such as list insertions and rank ranges are not idempotent, and the result has no digest to check. |
| A replica pauses its feed while it scans | Built in commit 9c75a38, measured, removed. |
| Write a key before its first change | Chosen. |

`bench/large_rebuild.py --workload game --keys 1500000 --rate 20000` (1.4 GB, shared machine, one run each):

| | Duration | Extra resident memory | Largest replica lag |
|---|---|---|---|
| Write before change | 15.3 s | 5.6% | 25 records |
| Pause the feed | 14.9 s | 4.8% | 41,380 records |

Pausing buys nothing measurable. It makes replica reads stale and that replica useless for a fast failover,
for minutes on a full shard, and it cannot work on a primary.

## How keys are marked

A version bit in each entry is the usual way. It needs every scan to finish, allows one scan at a time, and
breaks for a scan of some slots. Instead a scan keeps a B-tree of fingerprints of the keys that changed
ahead of it. The tables are in hash order, so keys behind the scan need no mark and the tree's front is
dropped as the scan passes. A write ahead of the scan costs 1 to 3 us more, or 11 to 26 us for a hash of
1,000 fields.

## Large values

Above 64 KiB the same rule applies per element, with a set of changed members. A list has no stable
element names, so the capture tracks runs of elements that are not yet copied, and writes each at its index
among those already written. A string is copied in chunks, in any order.

The first version wrote the old score of a changed member at once. Loading 5 million members then took 4.3
to 7.2 s, because one high score out of order takes the loader off the B+tree's append path for everything
below it. Holding old scores back and merging them into the scan gave 1.4 to 1.6 s.

## Trusting a snapshot

Trimming makes a snapshot the only copy, so it is checked three ways: the digest is recomputed from the
written bytes (which also finds flipped bits in memory, invisible to the incremental digest); a replica
waits for a digest of the primary; and the log nodes read it back.

The second check caused a deadlock that the full-disk fault test found. Full disks refuse the digest
record, and only a snapshot frees them. The wait now ends after 2.5 s. The same test showed that nothing
asked for a snapshot when a disk was smaller than the schedule assumed, which the controller now does.

Seven deliberate bugs were put into the snapshot, view and undo code. The tests caught six. The seventh
(not skipping a new key just behind the scan in a table that was emptied and refilled) needs a chosen hash,
and now has its own test.

## Compression

The game's data, 470 MB, two runs each:

| Zstandard level | Stored | Duration |
|---|---|---|
| 1 (chosen) | 238 MB | 5.7 and 4.4 s |
| -1 | 300 MB | 3.8 and 3.9 s |
| -5 | 324 MB | 3.8 and 4.3 s |

The one upload thread is the limit, at about 100 MB/s of data on the shared machine. More threads would
shorten a snapshot but take more from the workers at once, and nothing waits for it.

## Schedule

At first a snapshot was due when the log reached half of the data. In a soak at 139 MB/s of incompressible
log, snapshots then wrote twice the log's bytes and saturated the network. The ratio is now 1, which
costs disk: about twice the data, plus one snapshot. Small records would take days to reach that and
minutes to replay, so 100 million records also make a snapshot due.

## Results

Shared machine (load 40 to 90), one run each. Its latencies were too noisy to say anything about p99.

| Shard | Snapshot | Extra resident memory | Rebuild | Tail |
|---|---|---|---|---|
| 20 million strings, 2.8 GB | 23.4 s | 2.2% | 6.5 s | 10.1 million records |
| One sorted set of 40 million, 1.6 GB | 10.2 s | 5.0% | 16.1 s | 1.0 million records |
| The game, 1.4 GB | 15.3 s | 5.6% | 3.2 s | 0.35 million records |

The extra memory was 60 to 80 MB in all three, so a shard of 1 GB missed the 5%, with 11%. The uploader queued up to
8 MiB per member, in two buffers each that grow by doubling. The kernel's socket buffer already covers the round trip,
so that queue is now 256 KiB, and the scan pauses at 1 MiB instead of 4. Together they leave 1.0 to 1.3% at 1 GB, and
2.2 to 3.0% at 370 MB.

The disk could not hold three logs and snapshots of 31 GB, so that size ran in one process without sockets
or disks (`snapshot_benchmark`, 222 million strings): 38 s of scanning, no step above 1.0 ms, and a load in
16.8 s on 16 threads or 86 s on one. One sorted set loads on one thread, at 3 million members a second.

## Large shards on a running cluster

`bench/large_rebuild.py` with 30,000 requests/s during the snapshot, one run each. The shared machine gave the cluster
and the generator eight cores that other work also used.

| Shard | Machine | Snapshot | Extra RAM | Load | Tail | Rebuild |
|---|---|---|---|---|---|---|
| One sorted set of 40 million, 1.6 GB (6902239) | Shared | 9 s | 0.3% | 19.1 s | 10.1 million at 376,000/s | 45.9 s |
| The same, logs in tmpfs as before, on quieter cores (d701b57) | Shared | 7.8 s | 0.5% | 9.8 s | 10.1 million at 583,000/s | 27.0 s |
| 42 million strings of 400 B, 19.3 GB, one copy, logs in tmpfs (55b2538) | Shared | 277 s | 0.9% | 15.3 s | 11.7 million at 914,000/s | 28.0 s |
| 68 million such strings, 31.6 GB resident, two copies (6902239, paced at 400 MiB/s) | Idle | About 150 s | 0.3%, sampled every 30 s | | | Not reached |
| The same, 31.2 GB, two log nodes, one of them in tmpfs (cb58a34) | Idle | 408 s | 0.3% | 26.5 s | 12.4 million at 991,000/s | 39.0 s |

The 31.6 GB run timed out before its rebuild. The controller had rightly found the disk too small and taken a snapshot
first, which the time allowed for did not include; the script now turns that off. At the rate of the 19.3 GB run I expected
37 s, and the repeated run took 39. Its two copies and the log in tmpfs used 109 of the machine's 125 GiB, with no free page
left. Write p99 was 14.4 ms before the snapshot and 13.9 ms during it, and the slowest read took 480 ms. That stall was not
traced; memory reclaim is the suspect.

In the second run the write p99 rose from 2.92 to 4.85 ms (1.66x), and the slowest write took 9.3 ms, where the first run,
before the tail cache was freed in the background, had 24 ms. On the idle machine at c460d6c, before both fixes of the
trim, it was 2.3x.

The latencies of the other shared runs say little. In the 19.3 GB run the primary took the snapshot itself, the p99 was 83 ms before
it began, and the slowest request took 7.6 s while test suites ran on the same cores. No lease was lost, so it was probably
a queue and not one stall, but the run cannot show that.

A sorted set of 40 million replays at well under the target of 1 million records/s. Replay already prefetches as a
pipelined `ZADD` does. In a profile, 30% is the tree's directory, 17% the prefetches, and 10% page faults, probably as the leaves
of the loaded set split. All records change one tree, so more threads would not help.
