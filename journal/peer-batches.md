# Short iterations, and sends to peers in batches

This supersedes the polling between sends of [commit-path.md](commit-path.md), and the verdict on pacing in [log-tail-latency.md](log-tail-latency.md).
[parameters-at-the-peak.md](parameters-at-the-peak.md) measures several attempts below again with a finer method.

## Problem

A write from another site waits about twelve times: at six sockets and handoffs of workers, for three sends, and in the log node. Most of those waits are a part of an iteration.
An iteration was the only batch, so each paid for about five sends to peers. At the peak, its mean length, weighted by time, was 0.58 to 0.89 ms, and write p50 was the floor plus about 7.5 of them.

I had expected snapshots to make 60 s worse than 10 s. A trace of every long iteration, sync and file operation showed **one snapshot in the whole 60 s**, and no deletion of segments.
The worst seconds were backlogs of single workers, which [moving connections](connection-moves.md) addresses.

## Design

A `BatchHook` runs at most once in its interval while the loop has other work, and at once when it has none. Appends and confirmation requests share one of 0.3 ms, and frames to other data nodes one of 0.2 ms.
Sends thus no longer depend on the iterations, and a slice of execution takes 0.1 ms instead of 0.4. The polling of peers between sends, and the confirmation in the middle of a slice, are removed.

## Measurements

These are single runs on one 32-vCPU guest without steal, in a profile-guided build that moves connections. The floor's p99 was 2.6 ms. Cells have write p50 and p99 in ms.

| Load | Every iteration sends | Batches | **With short slices, and without the polling** |
|---|---|---|---|
| The peak, 7 s | 5.11, 7.27 | 4.65, 6.36 | 4.65, 6.16 |
| Unpipelined at 250,000/s, 6 s | 3.24, 4.39 | | 3.08, 3.83 |
| `writes`, in operations/s | 280,000 | 287,000 | 299,000 |
| `hot` | 322,000 | | 320,000 |
| `set` | 1,090,000 | | 1,063,000 |

The first column had no early send of forwarded requests, so it is not exactly the earlier code.

Hosts drift by more than most variants differ. So one cluster also ran the peak for 75 s, while a temporary build changed its parameters every 0.35 s, in random order.
Each figure is the median of about ten windows, on a slower host and without a profile. Differences below about 0.5 ms at p99 are noise, so **this series shows no gain of batches at the peak.**

| Variant | The peak | Unpipelined |
|---|---|---|
| The earlier code | 5.16, 7.49 | 3.21, 4.46 |
| Batches of 0.15 and 0.25 ms, also on an idle loop | 5.39, 8.38 | 3.21, 4.40 |
| The same, but at once on an idle loop | 5.25, 7.66 | 3.15, 4.43 |
| Intervals of 0.08 and 0.15 ms instead; of 0.25 and 0.4 | 5.76, 8.69; 5.09, 7.85 | |
| The batches without polling between sends | 5.13, 7.03 | |
| The batches with slices of 0.1 ms | 5.47, 8.87 | |
| Both | 5.28, 7.47 | 3.13, 4.18 |

## What gained nothing

The last row above is the control of these, except for the first.

| Attempt | The peak | Unpipelined |
|---|---|---|
| Letting background work fall 10 ms behind during a burst, on the earlier code | 5.54, 8.40 | |
| Slices of 40 µs that never grow | 6.36, 10.8 | |
| Batching the handoffs between workers for 60 or 40 µs | 5.53, 7.91 | 3.19, 4.10 |
| Three syncs in flight | 5.19, 7.75 | 3.16, 4.10 |
| Feeds every 6 ms | 5.42, 7.73 | |

I had estimated that short iterations would cut the waits from 7.5 iterations to 3. They cannot: a worker that is 85% utilized finds as much work in each poll, however it slices it.

## Open

- **The offer.** A remote write's reply leaves the primary only after the local sync, which costs a receive and a batch. The log node could tell the gateway directly. I estimate 0.3 ms, and it changes the commit rule's proof.
- **One background step of 98 ms** in 30 s with snapshots five times as frequent as by default. Its cause is unknown. The other periods of that run had a p99 of 7.4 to 10.5 ms, against 8.6 before the first snapshot.
- **The first second of a run** often has a backlog of 0.1 to 0.2 s on a slow host, and had 1.2 s with TLS.
