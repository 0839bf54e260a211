# The log node's storage

The choices of one sync in flight and of the journal thread are superseded by [journal-writes.md](journal-writes.md).

## Problem

A log node takes the appends of 64 to 512 logs, and every acknowledgement needs a sync. Measurements
made before the design gave 145 us for a durable 4 KiB overwrite of a pre-zeroed file, 369 us for a
growing file, and 1,900 us for 64 files at once. So all logs share one pre-zeroed journal, and per-log
segments are written behind it for reading and trimming. What remained open was how the journal is
driven, what the writes behind it cost, and how recovery tells a torn write from lost data.

## Method

`bench/log_node.py`: three log nodes on loopback with no site delay, 64 logs, 100-byte records with
Poisson arrivals, open loop, no replicas. Latency is from the intended send time to the commit. The
machine was an otherwise idle 32-vCPU EPYC guest. **All three nodes shared its one virtual disk**,
which wrote 1.1-1.9 GB/s with `dd`. Each cell is the median of three alternating runs, with the range
where it matters.

## Who waits for the disk

At commit 33752f6. CPU is the event loop plus the journal threads of one node.

| Records/s | Design | p50 us | p99 us | Syncs/s | Cores |
|---|---|---|---|---|---|
| 300 | Journal thread, one sync in flight | 598 | 1,007 | 330 | 0.08 |
| 300 | Sync on the event loop | 540 | 1,130 | 330 | 0.06 |
| 10,000 | One in flight | 614 | 974 | 2,900 | 0.61 |
| 10,000 | Two in flight | 557 | 901 | 4,700 | 0.75 |
| 10,000 | On the event loop | 786 | 1,327 (to 15,073) | 3,200 | 0.37 |
| 300,000 | One in flight | 786 | 1,703 | 2,500 | 0.91 |
| 300,000 | Two in flight | 868 | 1,818 (to 2,719) | 3,900 | 1.03 |
| 300,000 | On the event loop | 1,458 | 3,309 | 1,900 | 0.55 |

**One sync in flight, on its own thread, became the default.** The default is now [two in flight](peak-latency.md#the-disks-core-and-journal-writes-in-flight),
[submitted from the loop](journal-writes.md).

- I expected two in flight to save about half a sync, because an append would no longer wait for the
  previous one. It saves some 60 us at 10,000/s, inside the spread of the runs, and nothing at the
  peak. The syncs themselves get slower (mean 405 to 499 us), so this disk appears to serve them one
  after the other. A device with real parallelism may differ, so `log.max_concurrent_syncs` stays.
- Syncing on the event loop saves two thread wake-ups, about 60 us when idle, and 40% of the CPU,
  because sockets are read once per sync. But appends are then parsed between syncs instead of during
  them, which doubles the latency at the peak, and a stalled disk would stop lease renewals. It was
  a one-line patch of `ThreadDiskExecutor::submit` that ran the job in place, and is not kept.

At the peak, the event loop spends 2.7 us per entry (about 255,000 entries/s), and the journal thread
85 us per sync. In a profile under a real cluster, 71% of the loop's samples were in the kernel,
mostly sockets and wake-ups. The storage's own share was about 14%, most of it first touches of the
tail cache.

## Submitting journal writes from the loop

The thread costs a wake-up before each write and one after it, and 0.5 of the three nodes' 3.8 cores at the
peak. Commit 695bc56 has every variant below. The figures are from `bench/variants.py`, the peak with 300,000
players, three alternating runs of 4 s on an idle 32-vCPU guest. The host withheld 3.3 cores in the first
run of the first row, and at most 0.6 otherwise. Cores are sums over the three log nodes.

| Variant | Syncs/s per node | Write p50 (ms) | Write p99 (ms) | Cores | Kernel workers' cores |
|---|---|---|---|---|---|
| Thread, `pwrite` and `fdatasync` | 650-2,200 | 6.29, 3.47, 3.28 | 15.7, **6.6, 5.4** | 3.4-3.8 | 0.14-0.20 |
| Linux AIO | 1,550-1,960 | 3.93, 3.41, 3.44 | 8.9, 9.2, 10.0 | 3.2 | 0.27-0.31 |
| AIO, but the thread for the first write of each clock tick | 1,630-2,350 | 3.93, 3.44, 3.24 | 9.2, 8.8, 8.7 | 3.3 | 0.26-0.27 |
| io_uring | 1,420-2,140 | 4.00, 3.90, 3.41 | 10.0, 10.4, 8.8 | 3.2-3.4 | 0.29-0.31 |
| AIO, two in flight | 3,090-4,780 | 3.70, 3.21, 3.15 | 11.8, 8.5, 7.1 | 3.3 | 0.34-0.36 |
| AIO, at least 500 us apart | 1,140-1,230 | 3.96, 3.64, 3.51 | 8.3, 8.3, 7.8 | 3.2-3.3 | 0.21-0.23 |

**I expected AIO to win. It saves 0.4 cores, gains nothing at the median, and adds 3 ms at p99.** This disk has a
write cache and no FUA, so a kernel worker has to issue the flush: the thread is still there, only in the kernel.
That worker is bound to the core of the disk's interrupt, which here is one of the load generator's. The generator's
lag about doubled, so part of the loss is probably the instrument's. A second comparison was meant to
separate that, but the host withheld 5 to 11 cores throughout, and it decides nothing.

**The thread stays the default,** now with one `pwritev2(RWF_DSYNC)` instead of two calls. That is one device request
on a disk with FUA; its gain here was not measured. `log.async_journal_writes` selects the third row, and falls back to
the thread where the kernel refuses AIO. Two writes in flight gain 0.2-0.3 ms at the median with AIO; with the thread they
were not measured again on a quiet host, so the default stays one. Larger groups save no CPU, and were removed.

What the kernel's source says:

- **A completion is durable.** ext4 and XFS both write directly through `fs/iomap/direct-io.c`. For a DSYNC write,
  `iomap_dio_complete` calls `generic_write_sync` before the completion is delivered, unless every request was a
  pure overwrite with FUA or went to a disk without a volatile cache. On loop devices with ext4 and XFS, 65 such writes,
  four at a time, caused 51 to 60 cache flushes, through the thread and through AIO; concurrent flushes are merged.
- **`RWF_NOWAIT` does not keep ext4 from blocking.** `ext4_dio_write_checks` calls `file_modified`, which ignores the flag and
  can wait for the file system's journal. That happens only when the coarse clock has advanced, which is why those writes
  go to the thread. A tick between the check and the call, or a frozen file system, can still block the loop. Only the thread
  never does, which is a second reason for the default.

io_uring was no faster than AIO, Docker refuses it, and it was removed.

## Large entries are written once

An entry of 256 KB went through the journal, where every other log's sync waited for it, and then to its segment.

| Option | Why not |
|---|---|
| A file per large entry, adopted like a copied segment | 400 files and directory syncs a second |
| Journal the reference at once, and write the entry beside it | Recovery could not tell an unfinished entry from a lost one |
| A synced sequence per log | Promises, the restart proof and revert detection all rely on one sequence |
| **Sync the entry in its segment, and defer that log's journal records until then** | Chosen. The large entry itself waits for two syncs. |

The journal thus still holds a prefix, and a reference that cannot be read is always damage. Two rules keep the rest simple. Any other
mutation of the log first copies the deferred entries into the journal, so a promise never overtakes them. A checkpoint waits until
no such write runs, and large entries take the old path meanwhile.

With 100 MB/s of 256 KB values beside 300,000 operations/s (`large` in `bench/variants.py`), the shared disk wrote **377-391 MB/s instead
of 639-681**. The small writes' p99 was 16, 20 and 22 ms instead of 15, 285 and 487, but that was on the host that withheld 5 to 9 cores.
The latency limit is therefore unconfirmed. Entries of 64 KiB stay in the journal, because batches of small records reach that size too.

Random faults did not expose an acknowledgement that ignores the deferral within minutes, since two members must lose power within one
sync. It has a directed scenario.

## The page cache, and the scrubber

Segments are now written directly from the tail cache, whose chunks are padded to blocks. Mixing that with buffered writes
to one file would have been fragile, and the page cache held a second copy that nothing read. At the peak, the three writeback
threads took 0.15-0.20 cores instead of 0.21-0.25 (0.35 and 0.71 in two early runs), on different hosts. A direct write is synchronous, so
above a backlog of 16 MiB, chunks are merged and eight files are written at a time.

The scrubber read 32 MiB/s for a tenth of the time, which is long enough to reach p99. In the runs above, it took 0.13 cores and 100 MB/s.
Under load it now reads evenly, at the same mean rate: 0.02 cores and 10 MB/s. That moves the work and saves none.

In a profile of the loop at 200,000 records/s, no function of the storage had more than 4%, and that one was cache misses in the
tail cache. The rest is per message, so the storage's copies and checksums were left alone, and the node keeps one loop.

## Segment writes showed in the commit latency

The first version wrote segments every 4 MiB and started their writeback without waiting. I took
that for smooth, since the danger measured beforehand was a 224 ms stall from unthrottled buffered
writes. But a journal write queues behind whatever the disk already has, and all three members reach
4 MiB at the same moment, so the quorum does not hide it.

| 300,000 records/s | p50 us | p99 us | p99.9 us | Writeback cores |
|---|---|---|---|---|
| Every 4 MiB, not waiting (0d724b6) | 770 | 3,964 (3,932-9,306) | 7,798 | 0.04 |
| Every 256 KiB, one 128 KiB chunk in the queue (33752f6) | 786 | 1,703 (1,458-1,736) | 2,260 | 0.06 |

The interval and the waiting changed together; I did not separate them. Above a backlog of 16 MiB
the writer stops waiting, or large journal frames would starve it until the journal filled.

## Format decisions

- **Frames are padded to 4 KiB and never rewritten.** Appending to a partly filled block would put
  acknowledged bytes at risk in a torn write. At 2,500 syncs/s the padding is about 5 MB/s.
- **A salt and an offset instead of a checksum chain.** Each run has a random salt, and each offset
  is written once per run, so a stale or misplaced frame is invalid. That is all a chain would give,
  and the journal thread can compute the checksums without knowing the previous frame's.
- **Torn or corrupt.** Each frame says up to where the journal was synced. An invalid frame is
  corrupt if a later one attests it. The last frame has no witness, except the restart proof; a clean
  stop therefore ends with a checkpoint.
- **A checkpoint can replace a frame.** It holds the whole state, so a record that does not fit the
  ring becomes durable through it. This removed the need to split entries across frames, or to tie
  the journal's size to the 64 MiB entry limit.
- **The manifest is its own file, twice,** not a journal record. With alternating slots, a bit flip
  in the newer one would fall back to a checkpoint whose journal has been recycled.
- **Truncation is logical.** Later appends go to a new segment, so nothing that a checkpoint refers
  to is overwritten, and no disk read is needed to find an offset.
- **The restart proof is (incarnation, run, sequence).** The sequence alone is not enough: a copy
  taken with an unacknowledged frame has the same sequence as the different record that a later run
  acknowledged.

## Testing

`storage_crash_test.cc` runs random mutations and job orders on a simulated disk, kills the process
or cuts the power at any file operation, also during recovery, and compares with a model. 20,000
seeds passed at commit 94f0b4e, on the first run, which proved little. So I removed nine safeguards,
one at a time. Six were caught by the first seed. Three survived 200 seeds: the order in which the
two manifests are rewritten, the sync of a manifest that a killed process left in the page cache,
and the rule that the ring must not overtake a stalled write. Each needs two faults in a few
operations. They have directed tests now.

## A torn block in a segment

A [review](dependency-review.md) noticed that the rule for the journal did not hold for segments: the
first append after a checkpoint rewrote a block with entries that the journal no longer had. The crash
test had missed it, because the simulated disk garbled only the bytes that a write changed. Once it
garbled whole blocks, as the kernel writes them, seed 1 lost a synced entry.

It needs a device that damages unchanged sectors, and one node would repair itself from a peer. But all
members append the same entries at the same time, so a power loss in every site, or in one of the two
that are running, could have lost an acknowledged write.

| Fix | Cost |
|---|---|
| Seal every segment at each checkpoint | A quiet log would add a file every 30 s, without bound |
| Copy each log's last block into the manifest | No new format, but up to 2 MiB more per manifest at 512 logs |
| Pad to the block at each checkpoint (chosen) | 2 KiB per active log and checkpoint, and format version 2 |

The zeros are written, not left as a hole, since a file system may zero the old last block when a file grows.

## A full disk

Two deadlocks appeared only with whole clusters, in `test_disks_fill_and_a_snapshot_frees_them`:

1. A replica waited for the primary's digest record before it published its snapshot, and the full
   disks refused that record. The replica now publishes without it after a timeout.
2. A member that filled up a few entries before the snapshot's position could neither append up to
   it nor trim. It was rescued only when the leader's buffer moved past its end, after 8 to 22 s, and
   never on an idle shard. It now skips to the snapshot.

The storage tests had missed both, because they supply the snapshot themselves. The cluster test in turn
would have passed if no disk had filled; it now requires refused writes while `cluster status` reports full disks.

## A disk that is full of live data

That test overwrote one key, so a snapshot always freed the disk. With live data, the members refused every append, deletions
included. The primary had already executed those writes, so they ended as `UNCERTAIN`, and it stepped down every 5 s. The controller
took no snapshot either, because a deletion logs almost nothing.

A definite error has to come before execution, so **the primary decides and the members follow.** Members report a space level. The
primary admits commands by the second-best level and announces it in its `Lead`, and a member up to that level then takes everything, including
the writes that were in flight. A member that is fuller than the others still protects its headroom. The alternative, a fixed
allowance for deletions on each log node, ends in the same deadlock when a million keys have to go. There are three levels because
session refreshes cannot grow the data and would still use up the headroom, and because deletions could use up the reserve that a flush needs.

The new test found three more faults, in my first version:

- A snapshot in progress counted against the headroom that exists for it, so writes were refused during each snapshot.
- An upload and a copy from a peer ran at once, and each made the other fail. On a low disk the older one then yielded, which [lagging-members.md](lagging-members.md#a-lagging-member-that-never-finished-a-snapshot) supersedes.
- The digest record after a snapshot kept a whole segment, which the headroom then counted as growth.

One case remains: if deletions outrun the snapshots until the reserve is gone too, only a flush or more space recovers.
