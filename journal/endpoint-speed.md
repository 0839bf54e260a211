# The speed of the endpoint's path

**The peak's write p99 of 10 ms is not reached reliably.** Without steal it was 9 to 25 ms, at a p50 of 5.4 to 6.6. With 0.2 to 1.5 cores of steal it was 13 to 300 ms, because the workers have almost no slack.
Site addresses had 28 to 41 ms at a p50 of 11 to 15. Of all attempts below, only one was kept, and it helps under steal.

## Method

`bench/variants.py --stages --seconds 6 NAME:scattered-cluster`: 1.8 M operations/s from clients in three sites, 64 shards, and four workers for each node.
A temporary build read its switches from the environment. Each series had a fresh 32-vCPU EPYC guest, whose floor had a p99 of 2.6 to 2.8 ms.
**Only figures of one series are comparable,** and runs of one build differed by a factor of two in p99. Each figure is one run: write p50 and p99 in ms, and then the cores of steal if they were at least 0.2.
One series with 2 to 12 cores of steal was discarded.

## Where the time goes

The workers need 6.7 µs for each operation. This is one profile without steal, before the outcome table's prefetching.

| Part | Share of the workers' samples |
|---|---|
| Kernel | 30% |
| `memmove`, of which no caller has more than a fifth | 6% |
| The connection's channel | 4.4% |
| The outcome table: kept replies, receipts and their replay | 5% |
| The primary's session and streams | 3.5% |
| Links and relays | 4% |
| The scheduler, and parsing twice | 5% |
| Reading the clock | 1% |
| Execution, the log and replay | The rest |

No function has more than 2% apart from `memmove`. In the path's own functions most samples are on one load, so they are cache misses: a worker touches the state of 64 streams as an endpoint and as a primary,
each about once in an iteration. An iteration took 0.2 to 0.4 ms in the median, and 1.3 to 1.9 ms at p99.

A connection's reply waits for all its earlier ones, which are spread over all 12 workers. So **the slowest worker decides the median too.** Workers executed 125,000 to 200,000 commands/s.
I took that for the skew of the players, but `bench.skew=0` gave the same distribution. The five or six primaries of a worker probably explain most of it.

| Bound, series 1 unless named | With it | Without it |
|---|---|---|
| 12 shards | 4.72, 12.3 | 6.23, 13.8 |
| No kept replies, which is unsafe | 5.96, 10.5 | 6.23, 13.8 |
| Five workers, on 15.1 cores instead of 12.1 (series 4) | 5.37, 8.8 | 5.44, 11.4 |
| The same under steal (series 2) | 12.9, 45 (2.0) | 14.6, 180 (0.8); 57, 302 (1.2) |

## Kept: lending sockets between busy workers

Superseded: an endpoint now [moves whole connections](connection-moves.md).

[A worker lends sockets](saturated-shard.md) to one with less than 0.3 of its delay. Two things kept that from evening out an endpoint's load.

- **The delay was not that of the loop.** Requests that arrive from peers during the sends wait for the next iteration, which counted as input left over. That happens in nearly every iteration,
  so all workers reported 2 to 8 ms. With only the input that a slice really leaves, they report 0.3 to 2.5 ms, and the busiest stands out.
- **The ratio was for clients of one shard.** A worker whose clients use the endpoint now lends at 0.7.

| Series and load | Before | After |
|---|---|---|
| 2, the peak, with only the ratio | 57, 302 (1.2); 14.6, 180 (0.8) | 12.7, 78 (0.8); 10.9, 59 (0.6) |
| 3, the peak | 8.78, 90 (0.6); 8.13, 73 (0.4) | 9.70, 31 (1.2); 7.80, 16 (0.4) |
| 4, the peak | 10.4, 84 (0.5); 6.62, 68 (0.2); **5.57, 9.0** | 8.39, 51 (0.6); 6.42, 13 (0.2); **5.44, 11.4** |
| 4, unpipelined at 300,000/s | 3.44, 5.7 | 3.54, 6.2 |
| 4, the peak on site addresses | 15.1, 41 (1.6); 11.7, 35 (0.4) | 13.9, 38 (1.1); 11.8, 28 (0.5) |
| 4, `hot` on a direct address, in operations/s | 307,000 | 326,000 |

The tail under steal was shorter in all six pairs. The two pairs without steal show no gain, and perhaps a small loss. The ratio of 0.7 on site addresses gave 68 ms against 31 in one pair, so they keep 0.3.
The corrected delay was not measured alone on the endpoint.

## What gained nothing

| Attempt | With it | Without it |
|---|---|---|
| Polling the other workers' queues before each flush and between the sends (1) | 6.23, 13.8; 6.95, 22.5 | 8.00, 141 (0.3); 6.36, 17.8 |
| With that, sending frames to other nodes only after the execution (1) | 6.09, 10.6 | 6.23, 13.8 |
| Both, unpipelined (2) | 4.39, 13.6 (0.2) | 4.03, 7.7 |
| The late frames and the polls before each flush, with the new lending (3) | 6.95, 23.9; 6.23, 106 | 6.88, 18.4; 7.47, 108 |
| At least 200 µs between two frames of a link (1) | 6.16, 14.3 | 6.23, 13.8 |
| Copying frames between workers instead of swapping them, prefetching them and the outcome table, and smaller buffers for held replies (1) | 8.00, 141 (0.3); 6.36, 17.8 | 6.62, 12.2; 6.16, 25.4 |
| Giving replay its share for an overloaded loop only if input is really left (3) | 6.88, 18.4; 7.47, 108 | 9.70, 31 (1.2); 7.80, 16 (0.4) |
| Huge pages for all buffers, `MALLOC_CONF=thp:always` (4) | 6.36, 12.2 (0.4); 6.03, 10.8 | 6.42, 13.1 (0.2); 5.44, 11.4 |

Polling between the sends lengthens the send phase, during which no client is read. Huge pages had the two best runs of series 3, with 11.0 and 12.2 ms, which series 4 did not confirm.

Commit "Prefetch an endpoint's requests when their replies arrive" decoded 16 items of a frame ahead, and prefetched each reply's request. `handle_reply()` fell from 1.9% of the samples to 0.6%,
but the link and the prefetching rose from 1.4% to 3.3%. It was removed. [An earlier attempt](forwarding-speed.md#what-gained-nothing) had ended in the same way.

Appending an item to a frame in one step instead of three was kept, and left its share at 0.8 to 0.9%. The [session for single reads](endpoint-streams.md) was not timed alone:
the unpipelined read p50 was 3.08 ms before it, and 2.75 to 3.05 in later series.

## What remains

The prototype needed about 3.6 µs in user space and had no outcome table; this path needs 4.7. The difference is the slack that the tail lacks. These were not built:

- **Moving a whole connection to another worker.** Lending moves only its system calls, and leaves the parsing and the channel.
- **Fewer streams.** One origin for each node instead of each worker would divide the primary's paths, kept replies and stored replies by four, but needs shared stamps and acknowledgements.
- **Placing by load.** With 64 shards, four of the twelve workers have a sixth primary.
