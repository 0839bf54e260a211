# What the slowest writes wait for

## Problem

Loops adapt their batches to the load, so removing work mostly moves the median. But write p99 was 1 to 3 ms above the median even where the workers had slack,
and earlier entries compared windows of a few seconds, which miss periodic causes.

## Method

A temporary build logged every loop iteration above 0.3 ms, every journal sync, every file operation and a quarter of the writes, all on one clock.
The slowest 1% of the writes were then matched with those events, and `perf` samples with the long iterations. The machines were 32-vCPU EPYC guests with one shared disk.
**The hosts differed more than most variants do**, so only the figures of one row are comparable. Windows were 5 to 30 s, with default settings.

```sh
python3 bench/variants.py --stages a:unpipelined-site,bench.rate=200000 b:peak-site,bench.players=200000,shards=12
```

## Causes

| Cause | Evidence |
|---|---|
| The repeated watches | At each full second, workers had iterations of 2 to 3 ms and syncs took up to 5.6 ms, because all sessions' timers expired together. Those windows held 11 to 12% of the slowest unpipelined writes. |
| Snapshots and the deletion after them | Write p99 of each second at the peak was 4.1 to 4.8 ms before the first snapshot, and 5 to 22 ms from then until the deletion had ended. The disk is mounted with `discard`. Truncations took 8% of the time, and overlapped 4 to 48% of the slowest writes. **This cause remains**, and [avoiding the deletion](#recycling-segment-files) made it worse. |
| Writing segments | They take 38% of the time, and overlap 61% of the slowest writes when nothing is deleted. |
| Wake-ups | Workers and log loops that were 90% busy still slept between inputs. |
| The relay, the generator and the log loops | Their iterations above 1 ms took under 2% of a core without steal, so they are no cause. |

## Changes

| Change | Its gain |
|---|---|
| A pinned loop that is 60% busy polls for 0.3 ms before it sleeps | Measured with fixed polling at 220,000 unpipelined operations/s, twice. Write p50 fell from 3.21 to 2.98 ms and from 3.24 to 3.11, and read p99 from 4.52 to 3.51 and from 4.26 to 3.74. Write p99 fell from 5.83 to 4.33 and from 5.77 to 5.51. |
| Each shard repeats its watches at its own phase of the second | Not measured alone. Its cost grew with the shards: 64 held the loops for 2 to 3 ms. |
| Those two, at 200,000 unpipelined operations/s | Write p99 3.57 and 3.70 ms against 3.83 and 4.16, p50 2.85 and 2.88 against 2.98 and 3.05. At 250,000/s through endpoints, the workers never sleep anyway, and one pair on a noisy host had 6.82 against 5.96. |
| A log node keeps its logs in one queue for each awaited event, instead of visiting all that wait | The log code's share of the three loops fell from 0.58 to 0.45 cores at the peak with 64 shards, together with the next row. `send_synced_replies` fell from 0.08 to 0.04. |
| A message is decoded once, and without clearing the 2 KiB of its variant | `decode_message` and the variant's code fell from 0.12 to about 0.04 of the workers' 12 cores, in profiles of two different peak loads. No latency resolves that. |
| A path links its kept replies only before a pipelined write and prefetches its queues' ends, and replay prefetches the receipts' origins | The functions concerned fell from 0.76 to 0.57 of the workers' 12 cores at the peak through endpoints. These are single profiles on two hosts, and both loads were saturated. |

Polling costs the idle time of loops that are mostly busy: 1.1 to 1.4 of 15 cores in those runs. A loop below the threshold sleeps as before.
[commit-path-limits.md](commit-path-limits.md) removed a similar rule after one series without a gain. That load was the peak, where loops rarely sleep, and this entry supersedes that verdict.
An idle worker now wakes once a second for each shard's phase, of which there are 101.

## What gained nothing

| Attempt | Write p99 (ms) | Without it |
|---|---|---|
| Segments written in pieces of 32 KiB instead of 128, at the peak | 4.33 | 4.33 |
| One sync in flight instead of two: at the peak; unpipelined | 4.26; 3.74 | 4.33; 3.57 |
| Four syncs in flight, with twice the steal | 8.65 | 7.21 |
| All logs on tmpfs: at the peak; unpipelined | 4.59; 4.46 | 4.33; 3.57 |

On tmpfs the journal's threads write, and the log loops stalled for 3 to 6 ms about once a second. My guess, not checked, is that those threads lacked a core, and that the loop waited for one of their locks.
Skipping the segment writes was no valid bound, because the scrubber then started repairs.

I had expected the work for each shard to dominate. The log client, the feeds and the shard's code took 1.5 of the workers' 12 cores with 64 shards and partitioned clients, and 1.0 with 12 shards and scattered clients.
One message for all of a worker's appends or acknowledgements would save only a part of that difference, since they already share a packet, so it was not built.

### Recycling segment files

A busy node kept its trimmed segments, cleared them with `FALLOC_FL_ZERO_RANGE` and renamed them to new segments, so that no blocks were discarded. The commit
"Create segments from the files of trimmed ones" has the code and its tests, and the next one removes it. These are runs of 24 to 30 s at the peak on 12 shards, with one round of snapshots:

| Trimmed segments are | Write p99 (ms), with the cores of steal | Truncations a second |
|---|---|---|
| Deleted | 7.5 (0.4), 7.5 (0.2), 16.0 (0.8), 6.1 (0.1) | 91 to 117 |
| Cleared and reused | 13.8 (0.9), 15.7 (0.4), 394 (5.0), 13.6 (0.1) | 4 to 10 |
| Reused without clearing | 9.3 (0.5), 11.1 (0.7) | At most 11 |

**I expected this to remove the largest part of the tail, and it doubled p99**, also in the quiet run, where the seconds around the trim had 15 to 20 ms instead of 5 to 8.
The cause is not found. The disk is a file in the host's page cache, so a discard may spare the host from writing those pages, and an overwrite may wait for that write. A local NVMe disk was not measured.

### Pacing the packets between nodes

Superseded: a busy worker now [sends in batches](peer-batches.md).

At 250,000 unpipelined operations/s, the workers send 277,000 packets a second to peers, and 251,000 to clients. A temporary switch left at least an interval between two sends on one peer socket.

| 1.5 million operations/s through endpoints | None | 150 µs | 300 µs | None |
|---|---|---|---|---|
| Thousands of packets a second to peers | 256 | 197 | 148 | 200 |
| The workers' cores for sending | 3.8 | 3.7 | 3.4 | 3.9 |
| Write p50; p99 (ms) | 7.0; 24 | 7.1; 38 | 8.2; 67 | 7.8; 36 |
| Steal (cores) | 1.1 | 1.2 | 1.7 | 1.6 |

The steal hides small effects, and the unpipelined comparison had 14 cores of it. No gain is shown, so it was not kept. A worker that is behind has long iterations and sends few packets anyway.

One sender for each node and batched system calls were not built. A send's 10 µs are nearly all TCP on both sides, which one call for several sockets would not save: the call's entry had about 5% of it in a profile.
