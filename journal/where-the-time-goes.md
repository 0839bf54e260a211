# Where the time goes at the peak

## Problem

The manual's headline was a write p99 of 4.9 ms, for clients that are partitioned by slot and reach every primary without delay. A game's servers are in all three sites,
and each uses keys of all slots. Before any speed work, this entry measures that load beside the least that the machine could need.

## Method

Release 0.4.0 (94a390d5) with default settings, on an idle 32-vCPU EPYC guest: 64 shards in three copies, three data nodes with four workers each, three log nodes on one disk,
1 ms between sites. The two loads alternated, three runs of 60 s each, and no answer was wrong or missing.

```sh
python3 bench/variants.py --stages --seconds 60 scattered:peak-site,bench.players=200000,bench.scatter_slots= \
    many:density-site,shards=64,bench.connections=10752,bench.players=200000,bench.scatter_slots=
```

The shard count and the rate are the game's. **The data is not:** 200,000 players instead of 40 million, because 2 TB in three copies need [192 machines](real-size.md).
So cache misses, snapshots and compression cost less here than at the real size, which has [its own table](real-size-endpoints.md#the-table).

The load is continuous and has no phases, so the table gives requests' quantiles and the spread over the workers.

## The table

Each cell has the three runs in order.

| | Peak: 1.8 M/s, pipelined | 168 k/s, unpipelined |
|---|---|---|
| Steal (cores) | 1.0, 0.5, 0 | 0.1, 0.5, 0 |
| **The limit:** one round trip and one synced 4 KiB write, measured before each run; p50 and p99 (ms) | 2.42-2.49; 2.59-2.62 | 2.39-2.46; 2.56-2.62 |
| **Write p50** (ms) | 14.2, 12.1, 10.1 | 3.0, 3.2, 3.0 |
| **Write p99** (ms) | 35.7, 27.3, 25.4 | 4.6, 6.6, 4.3 |
| Write p99.9; maximum (ms) | 49, 36, 33; 137, 132, 70 | 6.4, 9.7, 6.4; 20, 38, 20 |
| Write p99 over the limit's, without steal | **9.8 times** | **1.7 times** |
| The generator's own lag, p99 (ms) | 1.6, 1.4, 1.5 | 0.07, 0.23, 0.06 |
| A request waits in its socket, p50; p99 (ms) | 1.3, 1.1, 0.9; 4.7, 4.6, 4.5 | 0.05; 0.4, 0.7, 0.4 |
| It waits for its turn, p50; p99 (ms) | 0.35, 0.27, 0.17; 19.9, 8.7, 9.0 | 0.02; 0.3 |
| Its batch executes, p50; p99 (ms) | 0.005; 0.02 | 0.006; 0.05 |
| From execution to commit, p50; p99 (ms) | 4.4, 3.9, 3.3; 11.9, 8.9, 7.4 | 2.6, 2.7, 2.6; 3.5, 4.7, 3.4 |
| Of that, the journal's sync, p50; p99 (ms) | 0.50, 0.45, 0.42; 3.4, 2.3, 1.0 | 0.35, 0.38, 0.35; 0.9, 1.5, 0.7 |
| Its reply waits to be sent, p50; p99 (ms) | 1.3, 1.0, 0.7; 3.8, 3.4, 3.5 | 0.07; 0.3 |
| A worker's iteration, p50; p99 (ms) | 1.5, 1.3, 0.7; 7.8, 7.2, 7.0 | 0.04; 0.3 |
| The 12 workers: user space, kernel, waiting for a core, asleep (%) | 52-56, 42-48, 0, 0-1 | 30-31, 57, 1, 11-13 |
| Their cores for receiving, executing, sending, background work | 1.8, 4.0-4.4, 4.3-4.8, 1.3-1.4 | 1.6, 2.8, 4.6, 0.5 |
| Busy time of the median, the 90th percentile and the busiest worker (%) | 99-100, 99-100, 99-100 | 87-89, 90-91, 91-92 |
| The 3 log loops: user space, kernel, asleep (%) | 18-21, 31-41, 38-51 | 16-17, 74-77, 7-10 |
| Cores of data nodes; of log nodes | 12.0; 1.7-2.1 | 10.7; 2.9 |

The socket, turn, batch and send rows are from the samples of kind `read`. A forwarded write has no sample of its own kind, because its gateway executes no write, and it passes the same stages.
A request on a site address passes the socket, the turn and the send twice, on the gateway and on the primary.

## Reading

- **At the peak, the machines are busy.** No worker sleeps, and none is busier than the others, so there is no straggler to relieve. The disk and the log nodes have slack.
  Half of the workers' time is the kernel's work for packets, and executing commands takes a third.
- **The slowest 1% wait for long iterations.** An iteration's p99 is 7 ms, and a write needs about six iterations on two workers. The limit is 2.5 of the typical write's 10 ms.
  The rest is queueing behind other requests' work.
- **Steal makes it worse, but is not the cause.** The run without steal has 25 ms. Runs of 6 s had 17 to 20 ms, so short runs understate it.
- **Unpipelined, the wait is close to the limit, and the cost is the problem:** 64 µs of the data nodes' CPU time for each operation, two thirds of it in the kernel. Loops fill spare time with
  smaller batches, so 89% is not 89% of the capacity.

So each worker needs less to do. In order: one port for all shards, so that a client's batch is one packet; sessions and log messages for each worker instead of each shard; fewer packets between nodes.

## The cluster endpoint

Commit c04910f8 with default settings, on another guest of the same kind, with the same data and nodes. It alternated three times with release 0.4.0, and both used its generator and relay.
Every run had less than 0.05 cores of steal and no error. No run was discarded.

```sh
python3 bench/variants.py --stages --seconds 60 peak:scattered-cluster
python3 bench/variants.py --stages --seconds 15 many:unpipelined-cluster
```

| | Peak: 1.8 M/s, pipelined, 60 s | 168 k/s, unpipelined, 15 s |
|---|---|---|
| **The limit,** p50; p99 (ms) | 2.42; 2.56-2.59 | 2.42-2.49; 2.56-2.62 |
| **Write p50** (ms) | 5.7, 5.7, 5.4 | 2.85, 2.79, 2.75 |
| **Write p99** (ms) | 11.0, 20.2, 12.2 | 3.54, 3.41, 3.38 |
| Write p99.9; maximum (ms) | 19, 73, 24; 40, 131, 56 | 4.3, 4.2, 4.3; 9.7, 8.3, 7.5 |
| Write p99 over the limit's | **4.3, 7.8, 4.8 times** | **1.3 to 1.4 times** |
| The generator's own lag, p99 (ms) | 0.07-0.08 | 0.05-0.06 |
| A request waits in its socket, p50; p99 (ms) | 0.10-0.13; 0.94-0.98 | 0.02; 0.23-0.26 |
| It waits for its turn, p50; p99 (ms) | 0.02-0.03; 0.20-0.26 | 0.006; 0.03-0.05 |
| Its batch executes, p50; p99 (ms) | 0.02; 0.03-0.05 | 0.005; 0.02 |
| From execution to commit, p50; p99 (ms) | 2.9; 3.9-4.0 | 2.5-2.6; 3.0 |
| Of that, the journal's sync, p50; p99 (ms) | 0.40-0.43; 1.0 | 0.32-0.34; 0.7 |
| Its reply waits to be sent, p50; p99 (ms) | 0.15-0.23; 1.3 | 0.01-0.02; 0.21-0.24 |
| A worker's iteration, p50; p99; p99.99 (ms) | 0.10-0.13; 0.93-0.97; 2.4-2.6 | 0.01-0.02; 0.14-0.19; 0.5 |
| The 12 workers: user space, kernel, waiting for a core, asleep (%) | 63-65, 35-37, 0, 0 | 36-37, 63-64, 0, 0 |
| Their cores for receiving, executing, sending, background work | 0.5-0.6, 5.7-5.9, 4.0-4.2, 1.3-1.4 | 2.2-2.3, 2.5-2.8, 4.5-4.8, 0.2-0.3 |
| Busy time of the median, the 90th percentile and the busiest worker (%) | 100, 100, 100 | 100, 100, 100 |
| The 3 log loops: user space, kernel, asleep (%) | 28-30, 70-72, 0 | 19-21, 79-81, 0 |
| Cores of data nodes; of log nodes | 12.1; 3.2 | 12.0-12.1; 3.1 |

The other loads of that series:

| Load | Write p50 (ms) | Write p99 (ms) | Write p99.9; maximum (ms) | Generator's lag, p99 (ms) | Cores of data nodes; of log nodes |
|---|---|---|---|---|---|
| The peak on site addresses of 0.4.0 | 9.8, 9.4, 7.8 | 23.9, 24.1, 22.3 | 33, 31, 30; 202, 55, 70 | 1.4-1.5 | 12.1; 2.1-2.3 |
| 168 k/s on site addresses of 0.4.0 | 2.95, 2.95, 2.88 | 3.67, 3.67, 3.54 | 5.3, 5.4, 4.3; 11.7, 9.9, 10.1 | 0.05 | 10.3-10.6; 2.9 |
| 168 k/s on site addresses | 2.82, 2.75, 2.75 | 3.54, 3.44, 3.54 | 5.8, 5.2, 5.6; 13.2, 8.6, 10.2 | 0.05-0.06 | 12.0; 3.1 |
| 250 k/s on cluster endpoints | 3.21, 3.15, 3.01 | 5.05, 4.65, 4.33 | 7.2, 6.7, 5.8; 13.1, 10.1, 9.6 | 0.06-0.07 | 12.0; 3.1 |

- **The peak's p99 halved in the median run, on one more core, and still misses its target.** An iteration's p99 fell from 7 ms to 1 ms, and a commit's from at least 7.4 ms to 4.0.
  Part of the gain is the generator's, whose lag fell by 1.3 ms.
- **The worst run is unexplained.** It had no steal, and its stages equal those of the other two. Its p99.9 of 73 ms is twice that of 0.4.0.
  The stages have no sample of kind `write`, and no row for the wait between an endpoint and a primary, or for a reply's wait behind the earlier ones of its connection. Those are the next to measure.
- **Unpipelined, the endpoint gains little over site addresses:** 0.1 ms at p99, which is within the spread, and 1.3 ms at p99.9. Both use 1.8 cores more than 0.4.0, for 0.1 to 0.3 ms.
  No loop sleeps at any of these rates, so busy time does not show saturation.
- The peak on this commit's site addresses was not in the series. [Short runs](endpoint-speed.md) under steal have it.

## With connection moves and batches

These are single runs on one guest, of a profile-guided build with [connection moves](connection-moves.md) and [batches](peer-batches.md). The settings were the defaults, and no run had an error.

```sh
python3 bench/variants.py --stages --timeline --seconds 60 peak:scattered-cluster
```

| | Peak: 1.8 M/s, pipelined, 60 s |
|---|---|
| Steal (cores) | 0.1 |
| **The limit,** p50; p99 (ms) | 2.42; 2.59 |
| **Write p50; p99;** p99.9; maximum (ms) | **4.85; 7.01;** 10.9; 27.5 |
| Write p99 of each second: least, median, greatest (ms) | 5.9, 6.6, 15.5 |
| A request waits in its socket, p50; p99 (ms) | 0.08; 0.48 |
| It waits for its turn, p50; p99 (ms) | 0.03; 0.14 |
| From execution to commit, p50; p99 (ms) | 3.0; 4.3 |
| Of that, the journal's sync, p50; p99 (ms) | 0.45; 1.3 |
| Its reply waits to be sent, p50; p99 (ms) | 0.09; 0.34 |
| A worker's iteration, p50; p99; p99.99 (ms) | 0.05; 0.46; 0.98 |
| The 12 workers: user space, kernel (%) | 63, 37 |
| Their cores for receiving, executing and sending to peers, sending to clients, background work | 2.1, 7.9, 0.5, 1.2 |
| Cores of data nodes; of log nodes | 12.1; 3.2 |

| Other loads, 5 to 7 s | Write p50; p99 (ms) |
|---|---|
| The peak | 4.65; 6.16 |
| With two data nodes of two workers in each site | 5.44; 7.34 |
| With TLS | 6.23; 25, and 1,242 in the first second |
| Through two routers in each site | 8.39; 117, and 11 to 41 after the first second |
| 250 k/s, unpipelined | 3.08; 3.83 |

- **The peak still misses 5 ms, and 250 k/s misses 3.6.** The tail is now steady instead of episodic. A connection's batch of about 55 requests waits for its slowest, so write p50 is about a single request's p90.
- Three data nodes in a site had 1.6 s before these changes, because `local up` then gives each one worker: nine in all, which cannot carry the peak.
- A router still has one link, and so one worker. Two in a site load two of its four workers.

## Against release 0.4.0

Commit f965d99f with default settings, alternating three times with 0.4.0 on one guest, for 60 s each. No run had steal or an error, and the limit's p99 was 2.5 to 2.6 ms.

| The peak | Write p50 (ms) | Write p99 (ms) | Write p99.9; maximum (ms) | Cores of data nodes; of log nodes |
|---|---|---|---|---|
| Cluster endpoints | 4.39, 4.26, 4.39 | **10.9, 6.5, 6.5** | 85, 14, 11; 200, 36, 30 | 12.1; 3.2 |
| Site addresses of 0.4.0 | 9.7, 7.5, 8.8 | 29.6, 22.3, 24.4 | 64, 31, 33; 359, 63, 66 | 12.1; 2.1 |

The quiet runs are at 2.5 times the limit. In the first run, the wait for a turn had a p99 of 54 ms, against 0.2 and 0.4. That backlog is unexplained.
At 250,000 unpipelined operations/s for 15 s, write p99 was 3.67, 3.54 and 4.06 ms.

## Ten minutes, and the episodes

One run of 10 minutes at commit baef10a8, with the default build and settings, had 0.3 cores of steal and no error. It was the first at the default rate of snapshots.
**Write p50 was 4.1 ms, p99 41.9, p99.9 76, and the maximum 171.** It had no timeline, so its cause is inferred from the runs below.

I had expected snapshots, trims or long background steps. A run of 170 s logged every iteration above 3 ms, and sampled all servers with `perf`. It had no profile-guided build, and 0.03 cores of steal.
Write p50 was 5.5 ms, p99 10.7, and the maximum 145.

| Suspect | Measurement |
|---|---|
| Snapshots | There were 122, from the 49th second on. Seconds with one had a median p99 of 8.5 ms, and the others 7.9. The journal's sync had a p99 of about 2 ms instead of 1.1. |
| Long steps, page faults, table growth | 46 iterations of the 12 workers exceeded 3 ms, for 0.2 s in all. The longest, 10 ms, stopped a whole node and had almost no samples. The step of 98 ms did not recur. |
| One worker's backlog | **Each of the four seconds above 25 ms had one worker whose mean iteration was 0.8 to 1.6 ms, against 0.3 to 0.4 for the median worker.** It had no step above 4 ms, its usual 8 to 10% of background work, and its usual profile. One of the four had no snapshot. |

So such a worker has more of its usual work, or does it more slowly. In another run, each worker timed a fixed loop of register additions every 2 ms. These are its periods of 250 ms, sorted by that time, at 1.55 M operations/s with 1.1 cores of steal:

| Share of the periods | The fixed loop (µs) | Mean iteration, weighted by time: median; p99 (µs) |
|---|---|---|
| The fastest 10% | 1.74 | 84; 195 |
| The next 20% | 2.16 | 145; 436 |
| The other 70% | 2.87 to 3.27 | 216 to 308; 6,600 to 8,300 |

**A core's speed varies by a factor of 1.8, which steal does not show.** The loop touches no memory, so the likely cause is the other hardware thread of the host's core. The guest sees no such topology.
Every second one of the 40 worst periods was printed, and none had a fast core. A run at 1.8 M/s with 0.1 cores of steal agreed: the loop took 2.2 to 3.6 µs, iterations 114 to 269 µs, and 2.5 µs or more in the worst periods.
On a slow core, a worker is idle for at most 2% of the time, so a little steal or a few hot keys start a backlog, and only its connections can move away.

**What stands in the way of 5 ms is therefore CPU time for each operation,** about 6.7 µs on 12 workers. The profile is flat: `memmove` has 4.6%, and no other function more than 2%.
[No scheduling parameter](parameters-at-the-peak.md) moves p99 by more than a few percent.
At baef10a8, a defragmentation pass also never ended once it had begun, and took 5 to 12% of every worker from then on.
The run of 170 s shows no sign of one. Whether the 10 minutes had one is not known.
