# The fixes since 0.3.0 cost no measurable latency at the peak

Each bug's entry has its own cost, which is mostly availability after several faults. This entry measures all fixes together.

## Method

Release 0.3.0 (b709372) alternated with cf2383e, and later with e972a13, 8f3d341, b2da982 and a6660bb, three runs each, on an otherwise idle 32-vCPU AMD EPYC guest. Nothing was tuned.

```sh
export PYTHONPATH=tests:bench
python3 bench/variants.py --seconds 10 peak:peak,bench.players=200000 \
    quorum:peak,bench.players=200000,log.read_mode=quorum
python3 bench/variants.py --seconds 3 silence:peak,bench.players=100000,fault=silence
```

A cluster without `machine` now [confirms reads with a quorum](suspended-hypervisor.md). `keelkv local` always sets `machine`, so
`read_mode = "quorum"` stands for that case.

## Results

Every run is listed, in its order.

| Measure | 0.3.0 | cf2383e |
|---|---|---|
| Write p99 (ms) | 25.7, 8.5, 4.4 | 4.3, 4.5, 5.2 |
| Read p99 (ms) | 25.2, 8.4, 4.1 | 4.0, 4.2, 4.7 |
| Read p50 (ms) | 5.2, 2.5, 2.4 | 2.3, 2.3, 2.5 |
| Server cores | 12.8, 14.7, 14.6 | 14.6, 14.5, 14.7 |
| Steal (cores) | 3.5, 0.0, 0.0 | 0.0, 0.0, 0.1 |
| Quorum reads: read p50 (ms) | 3.5, 3.1, 3.0 | 3.0, 3.1, 3.4 |
| Quorum reads: read p99 (ms) | 222.3, 5.2, 4.7 | 24.4, 4.9, 7.0 |
| Quorum reads: steal (cores) | 0.3, 0.0, 0.0 | 0.0, 0.0, 0.4 |
| Write outage after a site goes silent (ms) | 167, 148, 155 | 148, 147, 146 |

The better tail of the new code is noise: the first run of 0.3.0 had heavy steal, and both versions had a slow run without any.
The best runs agree within 0.2 ms. Without `machine`, the median read of this pipelined load takes 3.1 ms instead of 2.3 ms.

The second series includes the later fixes of elections, digests and memory. No run had steal.

| Measure | 0.3.0 | e972a13 |
|---|---|---|
| Write p99 (ms) | 4.4, 4.3, 4.2 | 4.2, 4.1, 3.9 |
| Read p99 (ms) | 4.1, 4.1, 3.9 | 3.9, 3.9, 3.7 |
| Read p50 (ms) | 2.4, 2.4, 2.2 | 2.3, 2.2, 2.2 |
| Server cores | 14.5, 14.4, 14.3 | 14.4, 14.3, 14.1 |
| Quorum reads: read p50 (ms) | 3.2, 3.0, 2.9 | 3.1, 3.0, 2.9 |
| Quorum reads: read p99 (ms) | 134.2, 4.7, 4.2 | 45.1, 4.4, 4.3 |
| Write outage after a site goes silent (ms) | 144, 142, 152 | 154, 144, 147 |

The third series includes the fixes of forced recovery, revocation, key counts and overload.

| Measure | 0.3.0 | 8f3d341 |
|---|---|---|
| Write p99 (ms) | 5.6, 5.7, 4.7 | 5.5, 4.7, 4.7 |
| Read p99 (ms) | 5.0, 5.2, 4.2 | 5.1, 4.3, 4.2 |
| Read p50 (ms) | 2.5, 2.7, 2.2 | 2.7, 2.4, 2.2 |
| Server cores | 14.6, 14.7, 14.3 | 14.7, 14.5, 14.4 |
| Quorum reads: read p50 (ms) | 3.2, 3.0, 2.9 | 3.3, 3.0, 3.0 |
| Quorum reads: read p99 (ms) | 696.3, 4.9, 4.7 | 6.6, 5.0, 5.4 |
| Write outage after a site goes silent (ms) | 155, 153, 144 | 147, 152, 161 |

The fourth series includes a digest in every change, and the wait for a stalled holder. The first run of each version had 3 to 5 cores of steal.

| Measure | 0.3.0 | b2da982 |
|---|---|---|
| Write p99 (ms) | 30.9, 3.9, 4.4 | 21.2, 4.2, 4.3 |
| Read p99 (ms) | 30.2, 3.7, 4.1 | 20.7, 3.9, 4.0 |
| Read p50 (ms) | 7.9, 2.1, 2.2 | 4.6, 2.2, 2.2 |
| Server cores | 11.3, 13.8, 14.4 | 12.0, 14.2, 14.2 |
| Quorum reads: read p50 (ms) | 10.8, 2.9, 3.0 | 6.9, 2.9, 2.9 |
| Quorum reads: read p99 (ms) | 167.8, 4.4, 4.4 | 74.5, 4.3, 4.2 |
| Write outage after a site goes silent (ms) | 161, 149, 151 | 149, 136, 143 |

The fifth series includes the limit on urgent input. Both versions had slow runs without steal, so it shows no difference in the tails, and could hide a small one.

| Measure | 0.3.0 | a6660bb |
|---|---|---|
| Write p99 (ms) | 4.6, 4.3, 10.1 | 4.3, 11.1, 8.5 |
| Read p99 (ms) | 4.3, 4.0, 9.7 | 4.0, 10.5, 7.8 |
| Read p50 (ms) | 2.4, 2.3, 2.7 | 2.2, 2.7, 2.7 |
| Server cores | 14.5, 14.3, 14.7 | 14.5, 14.7, 14.7 |
| Quorum reads: read p50 (ms) | 3.2, 3.2, 3.2 | 3.0, 3.2, 3.2 |
| Quorum reads: read p99 (ms) | 112.2, 12.1, 7.5 | 33.3, 11.1, 16.5 |
| Write outage after a site goes silent (ms) | 146, 142, 164 | 146, 154, 162 |

This load has no replica reads and no `PUBLISH`, so their new [round trip to a log node](resumed-node-serves-deleted-user.md) is not in these figures.

In the first two series, each version's first run with quorum reads had a long tail. Its cause has not been traced.

Two smaller loads on six shards, with cf2383e, agree. The figures are medians of three runs, with their range.

| `keelkv bench --duration 8` | Measure | 0.3.0 | With the fixes |
|---|---|---|---|
| `--rate 50000` on a site address | Write p99 (ms) | 3.34 (3.31-3.38) | 3.15 (3.08-3.21) |
| | Read p99 (ms) | 2.62 (2.62-2.69) | 2.52 (2.49-2.56) |
| `--threads 6 --connections 192 --pipeline 32` | Thousands of writes per second | 239 (238-251) | 247 (237-260) |

## Other loads

These are the other loads of [the manual](../docs/performance.md#method), in three alternating runs of 3 s. Only the 64 KiB strings are clearly slower, by a sixth. The cause has not been traced.
The second run of 0.3.0 had up to 1.7 cores of steal, and its relay has six threads for site addresses instead of four.

| Measure | 0.3.0 | 1fef03f |
|---|---|---|
| Unpipelined write p99 (ms) | 3.2, 4.4, 3.2 | 3.2, 3.1, 3.0 |
| The same on site addresses (ms) | 4.7, 8.1, 4.1 | 3.3, 3.4, 3.9 |
| The peak's write p99 on site addresses (ms) | 10.0, 14.4, 8.9 | 8.2, 8.5, 9.3 |
| Write p99 beside large writes (ms) | 6.0, 5.7, 5.2 | 5.2, 5.5, 5.9 |
| Writes to one shard (thousands/s) | 269, 258, 285 | 284, 285, 255 |
| The game's mix on one shard (thousands/s) | 277, 279, 309 | 315, 313, 274 |
| 64 KiB strings (thousands/s) | 19, 16, 18 | 15, 15, 14 |
| Their write p50 (ms) | 26, 24, 26 | 56, 46, 54 |
| Write outage after a crash (ms) | 51, 44, 48 | 38, 53, 48 |
| Write outage in a handover (ms) | 38, 39, 27 | 24, 19, 26 |
| Pipelined `SET` (thousands/s) | 854, 997, 997 | 921, 855, 920 |
| Pipelined `GET` (thousands/s) | 1,710, 1,706, 1,709 | 1,707, 1,992, 1,709 |

The last two rows are from `bench/stock_benchmark.py`. The stock clients' waits on separate machines were not measured again.

## The fixes of release 0.6.0

`bench/variants.py --seconds 30 endpoint:scattered-cluster` ran on an idle 32-core machine, three times for each commit in turn, without steal. The floor's p99 was 2.5 to 2.6 ms, and no run had an error.

| | Write p50 in ms | Write p99 in ms | Operations per second | Cores of data and log nodes |
|---|---|---|---|---|
| d5dd9fa5, before the fixes | 4.26, 3.96, 4.06 | 66, 5.4, 5.5 | 1.80 M in each | 15.4, 15.3, 15.3 |
| 093a2ac9, after them | 4.13, 4.26, 3.93 | 9.4, 461, 5.4 | 1.80, 1.77, 1.80 M | 15.3, 14.9, 15.3 |

The median shows no cost. Each commit had one run with stalls, which were not traced, so these runs cannot tell whether the fixes have changed the tail. The loops poll, so the cores say little.
The traffic between sites rose from 493 to 499 MB/s to 503 to 507. Routers, TLS, scripts and unpipelined clients were not measured.

A model tester measured one cost on a busy machine: a full node drains 960 pops of 30 kB in 16 to 19 s instead of 3 to 4 s.
