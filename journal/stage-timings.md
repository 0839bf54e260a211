# Where a request waits, and the order of an iteration

Input batching was later removed ([commit-path.md](commit-path.md)), and [saturated-shard.md](saturated-shard.md) limits the sending in an iteration.

## Problem

At the peak, write p99 was 5 to 8 ms over a floor of 2.6, and nothing said which thread the rest was spent in.

## Method

A worker follows the last request of every 61st socket read (`RequestTracer`). The wait in the socket comes from the kernel's receive
timestamp, because the time since the previous poll would hide a late wake-up. TCP reports the newest segment's timestamp, so the earlier
requests of a pipeline have waited longer than the sample. `bench/variants.py --stages` prints the histograms, with quantiles interpolated between buckets.

All figures are from an idle 32-vCPU EPYC guest, in alternating runs of 4 s. The peak has 300,000 players. *Steal* is the cores that the host withheld.

## Stages at the peak

Commit 99510d5, in its one run without steal. The clients saw a write p50 of 3.44 ms, a p99 of 5.83, and a clean-read p99 of 3.38.

| Stage | Write p50, p99 (µs) | Read p50, p99 (µs) | Roofline |
|---|---|---|---|
| Socket | 211, 708 | 230, 733 | One wake-up, 40 µs. That commit batched every 400 µs. |
| Queue | 59, 305 | 56, 320 | 7 µs, as for unpipelined clients |
| Execute | 43, 248 | 42, 241 | 14 µs for a client's batch of seven |
| Gate | 2,857, 3,857 | 84, 464 | The floor of 2,360, 2,620 µs; one round trip inside the site |
| Send | 72, 284 | 17, 218 | One send, about 11 µs |

- **The slowest writes wait at the gate**, that is in the relay, a log node or the disk. Its p99 was 3.9 to 6.4 ms in that commit's three runs, and the clients' p99 followed it.
- Even the sum of a read's five p99 values is only 2.0 ms. The rest of the 3.4 is outside the data node: the generator alone sent 0.9 ms late at p99.
- The workers spent 1.1 cores on receiving, 3.6 on executing, 3.5 on sending and 1.1 on replay. Execution and replay alone take 4.7 cores. The clients' 256,000 batches
  a second need at least one receive and one send each, or about 4 more. So 9 cores for all servers would leave nothing for the log, whatever the scheduling.

## The order of an iteration

An acknowledgement or confirmation that arrived just after a poll used to wait for that iteration's sends, and then for the next one's execution.
The log nodes' sockets are now in a second epoll set too, which the loop polls every 40 µs between sends. Releasing replies has its own hook,
and a slice of requests runs at most once per iteration.

| Variant | Write p99 (ms) | Clean-read p99 (ms) | Gate of reads, p50 (µs) | Data + log cores | Steal |
|---|---|---|---|---|---|
| Before | 11.3, 7.5, 7.5 | 5.6, 4.3, 4.3 | 242, 245, 227 | 10.9 + 3.7 | 1.5, 0.5, 0.7 |
| Polling between sends, deferred replay, confined threads and batching | 11.0, 7.6, 6.7 | 6.0, 4.1, 3.9 | 107, 98, 110 | 10.5 + 3.3 | 2.0, 0.7, 0.5 |
| Also peeking | 9.3, 7.7, 10.0 | 5.1, 5.0, 5.5 | 113, 110, 105 | 10.4 + 3.1 | 1.3, 0.5, 1.7 |
| Also sending released replies inside a slice | 16.1, 6.5, 8.7 | 7.7, 3.7, 4.9 | 94, 95, 91 | 10.5 + 3.2 | 3.0, 0.3, 1.1 |

The second row halves a read's wait at the gate and saves 0.8 cores. **Its p99 is within the noise**, which steal dominates. Its four changes were measured only together
here; [input-batching.md](input-batching.md) separates one of them. I had expected iterations of 0.8 ms, and so a gain of over 1 ms. Their median was 85 µs.

*Peeking.* A receive that empties a socket after two small segments makes Linux send a bare acknowledgement. With one shard and 43 pipelining connections, that was 10% of the
data nodes' samples. Reading with `MSG_PEEK`, and discarding the bytes after the iteration's sends, cut it to 4%. The second system call and costlier sends took most of that
back, and the peak gained nothing. The last two rows are in commit 8ccdb64, and were removed.
