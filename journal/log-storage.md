# The log node's storage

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

**One sync in flight, on its own thread, is the default.**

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
