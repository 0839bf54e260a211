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
| Deleting trimmed segments | The disk is mounted with `discard`. Truncations took 8% of the time, and overlapped 48% of the slowest writes at the peak. Write p99 of each second was 4.1 to 4.8 ms before the first snapshot, and 5 to 22 ms during deletion. |
| Writing segments | They take 38% of the time, and overlap 61% of the slowest writes when nothing is deleted. |
| Wake-ups | Workers and log loops that were 90% busy still slept between inputs. |
| The relay, the generator and the log loops | Their iterations above 1 ms took under 2% of a core without steal, so they are no cause. |

## Changes

| Change | Its gain |
|---|---|
| A pinned loop that is 60% busy polls for 0.3 ms before it sleeps | Measured with fixed polling at 220,000 unpipelined operations/s, twice. Write p50 fell from 3.21 to 2.98 ms and from 3.24 to 3.11, and read p99 from 4.52 to 3.51 and from 4.26 to 3.74. Write p99 fell from 5.83 to 4.33 and from 5.77 to 5.51. |
| Each shard repeats its watches at its own phase of the second | Not measured alone. Its cost grew with the shards: 64 held the loops for 2 to 3 ms. |
| Both, at 200,000 unpipelined operations/s | Write p99 3.57 and 3.70 ms against 3.83 and 4.16, p50 2.85 and 2.88 against 2.98 and 3.05. At 250,000/s through endpoints, the workers never sleep anyway, and one pair on a noisy host had 6.82 against 5.96. |
| A log node keeps its logs in one queue for each awaited event, instead of visiting all that wait | The log code's share of the three loops fell from 0.58 to 0.45 cores at the peak with 64 shards, together with the next row. `send_synced_replies` fell from 0.08 to 0.04. |
| A message is decoded once, and without clearing the 2 KiB of its variant | `decode_message` and the variant's code fell from 0.12 to about 0.04 of the workers' 12 cores, in profiles of two different peak loads. No latency resolves that. |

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

I had expected the work for each shard to dominate. With partitioned clients, the log client, the feeds and the shard's code took 1.5 of the workers' 12 cores with 64 shards, and 1.0 with 12.
One message for all of a worker's appends or acknowledgements would save only a part of that difference, since they already share a packet, so it was not built.
