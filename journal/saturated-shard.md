# A saturated shard with clients that wait

## Problem

With 1,000 unpipelined writers, version 0.2 served 7 to 29% fewer writes than 9d4fcc2, on only 2.5 of its cores ([peak-latency.md](peak-latency.md)).
At the median, a write waited 2.0 ms in its socket and its reply 1.2 ms for its send.

The clients had formed one group. A commit released hundreds of replies, and the worker sent them all before it read again, so their next
requests arrived together. While that group committed, the worker idled. Its utilization therefore stayed near the 90% at which it offloads sockets.

## Options

The method is that of [commit-path.md](commit-path.md). These are thousands of writes/s with four workers.

| Series | Variant | Rate |
|---|---|---|
| 1 | 9d4fcc2, with the new relay and generator | 220, 228, 234 |
| | Version 0.2 | 205, 208, 192 |
| | Offloading from 50% utilization | 241, 217, 215 |
| | At most 32 sockets read in an iteration | 230, 208, 212 |
| | At most 300 µs of sending in an iteration | 272, 269, 264 |
| | At most 100 µs | 295, 243, 277 |
| 2 | Offloading by delay, without a limit on sending | 224, 234, 240 |
| | With 300 µs | 277, 282, 273 |
| | With 100 µs | 298, 304, 296 |
| 3 | 100 µs | 287, 311, 304 |
| | **Twice the time of the iteration's input, and at least 100 µs** | 290, 299, 275 |

A fixed limit costs pipelining clients, whose iterations are long: with 100 µs, write p99 at the peak was 4.39 to 4.65 ms against 3.93 to 4.46.
The limit therefore follows the input. The roofline is 1,000 connections for each floor of 2.42 ms, or 413,000 writes/s, of which this is 70%.

## Offloading by delay

Utilization was wrong in the other direction too. At density, a worker fills its time with iterations of one request, passes 90% and offloads
sockets. The data nodes then took 7.1 to 7.7 cores instead of 5.1 to 5.6, for the same latency.

A loop now integrates its *delay*, the time that it needs to serve every ready socket once. It offloads above 150 µs, and reclaims below 50 µs.
Density then stayed at 5.3 to 6.0 cores. Thresholds of 60 and 400 µs were no better on a hot shard, and neither was a lower one for reclaiming.
The ratio between the delays of a spare worker and the owner made no difference between 0.5 and 6.

At 140,000 game operations/s, read p99 fell from 2.5 ms to 0.7 to 0.9, against 0.4 for 9d4fcc2, which did not confirm reads.
Those figures come from different series, so they do not say which change gained that.
