# Write p99 at the peak

This work continues in [commit-path.md](commit-path.md), and the regression at the end is explained in [saturated-shard.md](saturated-shard.md).

## Problem

At 1.8 million operations/s on 64 shards, write p99 was 16 ms against a limit of about 3.8, although
the nodes used only 14 of their 24 cores. Even at 100,000 operations/s it was 6 ms. So the time is spent
waiting, and the question was for what.

All figures are from one otherwise idle 32-vCPU EPYC guest, with the code of commit 3b90244, 1 million
players, 512 pipelined connections, and 3 s per figure. **Each is one run**, and the host withheld 0.2 to 4.9
cores (*steal*), which moves p99 more than most variants do. The alternating runs of the variant that
was kept are in [performance.md](../docs/performance.md).

## What a wake-up costs

Pinned threads without any I/O, each due every 250 µs. Lateness in µs:

| Threads | Between deadlines | p50 | p90 | p99 | p99.9 |
|---|---|---|---|---|---|
| 1 | Works half of the time, then sleeps | 35 | 46 | 89 | 219 |
| 8 | The same | 37 | 50 | 107 | 329 |
| 16 | The same | 39 | 65 | 349 | 948 |
| 30 | The same, two runs | 45-46 | 216-273 | 672-895 | 2,200 |
| 30 | Spins, two runs | 0 | 0 | 30 | 147-517 |

A vCPU that sleeps goes back to the host, and the more of them do, the longer the way back. A write passes
up to nine threads that can be asleep: generator, worker, relay, log loop, journal, log loop, relay, worker,
generator. The floor passes five, and is measured while the rest of the machine is idle. **With 30 vCPUs in
use, one wake-up's p99 takes most of the 1 ms that the limit allows for all of them.**

The floor's own probe shows the same. Idle, its p99 was 3.5 ms. Run beside the load, with no KeelKV node
on its path, it was 6.3, 5.9 and 7.7 ms at 0.3, 0.9 and 1.8 million operations/s. The limit keeps the idle
floor, because a floor that rises with our own load would excuse anything.

## Variants

*Queued* is the mean number of workers that were runnable without a core.

| At 1.8 million operations/s | Write p50, p99 (ms) | Generator lag p99 | Queued | Steal |
|---|---|---|---|---|
| As in the published peak: 6 workers per node, 8 relay threads, nothing pinned | 5.96, 18.6 | 5.6 | 3.5 | 0.9 |
| The generator's threads pinned | 5.96, 14.8 | 4.5 | 3.7 | 1.3 |
| Also workers and log loops; the relay's 8 threads share the 3 cores that are left | 4.39, 12.6 | 4.5 | 1.0 | 0.3 |
| The same, with the generator off the core that takes the disk's interrupts | 6.03, 16.1 | 5.2 | 1.0 | 2.2 |
| 5 workers, 3 relay threads, every loop pinned | 3.47, 7.7 | 1.7 | 0.0 | 0.3 |
| The same with CUBIC instead of BBR | 3.57, 10.1 | 2.6 | 0.0 | 0.3 |
| The same with Reno | 5.05, 12.3 | 2.4 | 0.0 | 1.6 |
| 5 workers, 3 relay threads, nothing pinned; CUBIC | 4.10, 10.0 | 2.5 | 0.9 | 0.6 |
| Every loop pinned, and a spinning thread of idle priority on each vCPU | 5.31, 13.5 | 1.9 | 0.1 | 0.2 |

- **Fewer threads, each on its own core, gave the best figure.** Unpinned, 3.5 workers wait for a core
  while others are idle: this guest's kernel is configured to pack threads onto few vCPUs. The variant is
  `bench/compare --workers 5 --pin-threads`.
- I expected the disk's interrupts to matter, since they all reach one of the generator's cores. Moving the
  generator gained nothing that the steal did not hide.
- I suspected BBR, this guest's default, because it kept the congestion windows at 10 to 20 segments.
  The other algorithms were no faster.
- I expected the spinning threads to remove the wake-up cost, as they do in the first table. They made
  writes slower. The journal threads ran a third as often, and the floor's p99 beside the load rose to
  28 ms. Probably the host then has no core left for the threads that emulate the disk.

## Alternating runs, and a gain that was not there

Three alternating runs on a steadier machine favor the pinned variant: 6.0, 7.2 and 9.6 ms, against 16.5, 8.3 and
12.6 ms for the default in the same repetitions, although the ranges overlap. They also ran the [baseline](baseline.md), which had 11.7, 12.5 and 8.9 ms.
The gain from 24.6 to 16 ms that I had reported rested on one baseline run that did not alternate, and **there is no
evidence for it**.

At 35a38d4, four of 18 steps had a stall of 130 to 160 ms. None of the 54 steps of these runs had a write slower than
40 ms, the baseline's included. So that cannot be credited to a fix, and its cause remains unknown.

## What is left

In the best run the three relay threads were saturated (3.0 cores), the log loops were 90% busy, and the
generator used 6.5 of its 8 cores and alone lagged by 1.7 ms at p99. The machine holds the load, the network,
three sites and one disk queue, and has no idle core to absorb a burst. In a profile, the largest symbol
after the idle loop is the kernel's unlock after a wake-up, with 9% of all samples; the largest function of
KeelKV has 1.5%.

Pinning is not a setting of the nodes. On a machine with one node, the default of one worker per core leaves
no core for the other threads, and whether pinning helps there was not measured.

Not tried, in the order of their promise:

- A second event loop per log node. Its one loop is the busiest thread on the commit path.
- Submitting journal writes from the loop with io_uring, which removes two of the nine wake-ups. Syncing on
  the loop saved 60 µs when idle ([log-storage.md](log-storage.md)), and one connection's write p50 misses its target by about 100.

## The disk's core, and journal writes in flight

After [automatic pinning](core-pinning.md), the [stage timings](stage-timings.md) put the slowest writes behind the worker, and the generator still lagged by
0.7 ms at p99. This guest's disk has one queue, whose interrupts and flush work all go to core 31, where a generator thread polled. The table above had dismissed
that, from one run with steal. Three runs of 4 s with 300,000 players, at commit 67c0a21, with at most 0.3 cores of steal:

| Variant | Write p99 (ms) | Generator lag p99 (ms) | Data + log cores |
|---|---|---|---|
| The generator on cores 24 to 31 | 5.5, 5.1, 5.2 | 0.79, 0.58, 0.66 | 11.0 + 3.5 |
| Core 31 unused | 5.1, 6.2, 4.5 | 0.11, 0.15, 0.07 | 11.1 + 3.4 |
| That, with three workers per node instead of four | 4.7, 5.0, 5.4 | 0.08 | 8.8 + 3.0 |
| Core 31 unused, two journal writes in flight | 4.8, 5.4, 4.2 | 0.10 | 11.1 + 3.7 |
| That, through Linux AIO | **4.2, 4.4, 4.3** | 0.10 | 11.0 + 3.1 |

- The generator's lag was that one thread. The benchmarks now leave such a core out, for every server, so the cluster has 23 cores. That is a gain of the instrument.
- Two writes in flight gained 0.3 to 0.9 ms in each run for 0.3 cores, and are the default.
- **AIO, which had lost by 3 ms ([log-storage.md](log-storage.md)), wins once that core is free.** It stays a switch, because nothing keeps a busy thread off that core on a
  user's machine. I tried to remove that condition, by letting pinned loops call `sched_yield` in each iteration, or by giving them a long time slice so that the kernel's worker
  preempts them. The host withheld up to 9 cores during that comparison, and write p99 was 14 to 67 ms in no order. It decides nothing, neither was kept, and it is the next thing to repeat.
  [journal-writes.md](journal-writes.md) supersedes this, and makes AIO the default.
- Clean reads have a p99 of about 3 ms in every variant, far above the sum of their stages. My guess, not checked: at this rate nearly every connection has a write in flight, so the
  few reads that count as clean are mostly those sent right after a pause.

A profile of the generator is flat: 54% kernel, and no function of its own above 4%.

## Version 0.2 against 9d4fcc2, with the same instruments

Commit 0c08f57 and 9d4fcc2 ran alternately, both with the new relay, the new generator and the free core. Runs took 60 s, except 8 s for Valkey and the old density.
Steal was 0.4 cores in the first run of the first row, and otherwise 0.

| Load | Server | Write p99 (ms) | Write p99.9 (ms) | Slowest write (ms) | Clean read p99 (ms) | Server cores |
|---|---|---|---|---|---|---|
| Peak | New | 6.95, 4.46, 4.39 | 10.0, 6.8, 8.7 | 27, 15, 43 | 3.70, 2.95, 2.85 | 14.7, 14.9, 14.5 |
| | Old | 5.70, 4.78, 4.65 | 9.2, 7.9, 7.1 | 17, 17, 29 | 3.18, 2.92, 2.92 | 14.7, 14.5, 14.5 |
| | Valkey | 0.98, 0.95, 0.97 | 2.5, 2.2, 2.0 | 13, 15, 21 | 0.96, 0.93, 0.94 | 16.8, 16.4, 16.5 |
| Density | New | 4.10, 3.93, 3.96 | 6.1, 5.8, 48.8 | 11, 9, 99 | 0.81, 0.73, 0.70 | 8.5, 8.2, 8.1 |
| | Old | 4.98, 4.98, 4.92 | 6.0, 6.9, 7.0 | 8, 9, 9 | 0.25, 0.26, 0.25 | 7.3, 7.3, 7.2 |

**At the peak the server is no faster than before.** The published p99 fell from 12.6 to 4.5 ms, but the old server gets 4.8 ms from the same instruments. The work on the server
paid for confirming every read, and no more. At density it gains 1 ms of write p99, and costs 0.9 cores and 0.5 ms of read p99. The one stall of 99 ms was not traced.

### Loads that were not tuned

The host withheld up to 17 cores during two of three repetitions, which decide nothing. In those, 13 requests of the 64 KiB mix failed, and 377,105 of the AIO peak, which fell seconds behind. The third,
a single short run with at most 0.5 cores of steal:

| Scenario | Result |
|---|---|
| Density with one write per read | Write p99 3.5 ms; the old server had 5.1 and 5.2, with a core of steal |
| `large` | Write p99 6.7 ms; the old server had 6.0 in its one undisturbed run |
| `mix64k` | 18,000 operations/s with a write p99 of 315 ms, against Valkey's 157,000 |
| The peak with AIO and three workers | Write p99 10.5 ms on 11.3 cores, so their separate gains did not add up |
| Density on Valkey | Write p99 0.5 ms on 3.8 cores |

It also suggested a regression on one hot shard, which three more runs of 2 s at bf9572c confirmed. The second run of `writes` and the first of `hot` had up to 3 cores of steal.

| Scenario | New | Old | New, with one setting changed |
|---|---|---|---|
| `writes`, thousands per second | 159, 105, 174 | 189, 147, 217 | `batch_interval = 0`: 163, 127, 162. One sync: 159, 148, 166. No spreading: 85, 57, 91. |
| `hot`, thousands per second | 182, 271, 277 | 167, 291, 346 | |
| `single`, write p50 above the floor (ms) | 0.20, 0.23, 0.23 | 0.23, 0.20, 0.20 | |

**A saturated shard with unpipelined clients is 7 to 29% slower than at 9d4fcc2, and the cause is not found.** Neither input batching nor the second sync explains it. CPU time per write is no higher (18 to 20 µs against 21 to 23 without steal),
and the data nodes use only 2.5 cores, so these closed-loop clients wait longer somewhere.

Three more runs, without steal, gave 161, 159 and 172 thousand against the old 223, 221 and 209. Turning off pinning or `move_copies` changed nothing. The stage timings locate the wait: at the median, a write
spends 1.1 to 1.7 ms unread in its socket and its reply 0.9 to 1.1 ms before it is sent, while the commit takes 2.9 to 3.2 ms. Iterations have a p99 of 2.2 to 2.8 ms, and sending takes most of the workers' time. So
clients seem to move in large groups, whose replies a worker sends without reading in between. Limiting the sends per iteration, or offloading more connections, was not tried.
