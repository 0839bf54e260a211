# Fifteen parameters of the peak, measured at once

**One change was kept, which lowers write p50 by 2 to 3%.** No interval, share or order of steps moves p99 by more than a few percent, so tuning cannot reach 5 ms.
[where-the-time-goes.md](where-the-time-goes.md#ten-minutes-and-the-episodes) has what stands in the way.

## Method

[Earlier series](peer-batches.md) compared whole runs, or about ten windows for each variant, and resolved 0.5 ms at p99.
Here a temporary build read its parameters from shared memory, and **all of them were drawn independently every 0.4 s** on one cluster. Each value thus gets a half or a third of all windows.
The effects are an additive fit to the logarithms of each window's write p50 and p99, with a running median for the host's drift and with clipped residuals. They describe the steady tail, and not the episodes.

No build had a profile, and no run had an error. The standard errors are for two values and independent windows. They are larger for more values, and for a parameter that changed only every 3.2 s, which `*` marks.

| Series | Load | Duration | Steal (cores) | Median window: p50; p99 (ms) | Whole run: p99 (ms) | Standard error: p50; p99 |
|---|---|---|---|---|---|---|
| 0 | `scattered-cluster`, 1.75 M/s | 190 s | 2.0 | 365; 2,549 | 3,490 | It was saturated, and compares nothing. |
| 1 | 1.55 M/s | 190 s | 1.1 | 4.98; 7.10 | 1,258 | 0.6%; 1.3% |
| 2 | 1.8 M/s | 130 s | 0.1 | 5.41; 7.70 | 14.2 | 0.5%; 1.2% |
| 3 | `unpipelined-cluster`, 250 k/s | 45 s | 0.03 | 3.17; 4.27 | 4.5 | 0.4%; 1.3% |

## Each change's own effect

The cells have the change of write p50 and p99 in percent.

| Change | Series 1 | Series 2 | Series 3 |
|---|---|---|---|
| **Kept: taking the other workers' queued requests just before a frame leaves** | **-2.3; -1.3** | **-3.0; -1.8** | +0.2; +0.8 |
| Replay has the idle time and 3% of a busy worker, until it is 100 ms behind, or 50 ms after series 1 | -4.1; -5.7 | -1.8; +0.2 * | +0.5; +0.8 |
| The same with 14% | -0.6; -0.9 | | |
| Frames to other data nodes every 0.32 ms instead of 0.2 | -2.7; -4.4 | -0.3; -0.2 | 0; +1.2 |
| Every 0.13 ms | +1.8; +0.9 | | |
| Every 0.45 ms | | -1.0; -2.5 | |
| Appends to the own site's log node every 0.15 ms, and to the others every 0.45, instead of 0.3 | -1.9; -3.5 | -2.0; -2.0 | |
| The same with 0.2 and 0.4 ms | +0.6; +4.8 | | |
| With 0.3 and 0.6 ms | -1.5; +0.1 | | |
| All appends every 0.2 ms | +1.9; +0.3 | | |
| Every 0.45 ms | +0.7; +2.4 | | |
| Doubled intervals while a slice leaves requests over | | +1.5; +1.0 | |
| Sending due batches before the slice too | +4.2; +6.4 | | |
| Running posted tasks again after the slice | -0.8; -0.9 | | |
| Sending a frame with an offer after 0.06 ms | +0.5; +1.0 | | |
| Slices of 0.06 ms instead of 0.1 | -0.6; -0.6 | | |
| Of 0.22 ms | -0.1; -0.9 | | |
| Feeds every 6 ms instead of 2 | -0.1; +0.9 | | |
| Four syncs in flight instead of two | -0.7; -0.9 | | |
| Snapshots and compression get 1% of a busy worker instead of 5 to 12% | +0.2; +0.4 | | |
| No deletion of trimmed segments, which the other windows made up for | -1.8; -2.5 | | |
| No checkpoint after a trim | -0.8; +2.2 * | | |
| Moving connections at a delay ratio of 0.9 instead of 0.75 | -1.5; 0 * | | |
| Of 0.45 | -1.5; +0.1 * | | |

## Decisions

- **The other workers' requests.** A request that reached a relay's queue during its iteration missed that frame, and waited for another iteration and interval. `WorkerLinks::send_batch()` now reads those queues first, which needs no system call.
  Its gain at p99 is within two standard errors. [An earlier attempt](endpoint-speed.md#what-gained-nothing) could not resolve it.
- **Deferring replay** looked best, and I built it. Replay takes a tenth of a worker, and its share rises in every burst, although no reply waits for it.
  But series 1 was biased: a window that defers leaves its work to the next. With periods of 3.2 s, p99 gained nothing, since a worker that is idle for 1% of the time stays at the limit of the deferral.
  It also lets replicas lag by 50 ms. The commit "Let replay wait for idle time during bursts" has it, and the next one removes it.
- **Fewer frames** gained in one series of three, and would delay each round of a transaction. The interval stays.
- **Separate intervals for the own site's log node** gained about 2% twice, because a remote client's write waits for that node before its offer leaves. The clients of the primary's own site wait for the other nodes instead,
  and their loads were not measured. It is the next thing to try.
