# Reading unpipelined requests in batches

Superseded: input batching was removed ([commit-path.md](commit-path.md)). Commit bce800a has it. The sections on polling and on the number of workers still apply.

## Problem

At 28,000 unpipelined requests/s, a worker ran an iteration for nearly every request, each with a wake-up and messages to log nodes.
An earlier attempt slept until 150 µs after each iteration's start and saved nothing ([event-loop.md](event-loop.md)). It also delayed acknowledgements.

## Design

Between two batches the loop waits only for the log nodes' sockets and its mailbox, so a request is delayed once, before it is read.

- `InputBatcher` batches only while three or more inputs arrive per interval, and at most half of them follow their connection's last reply within two intervals.
  Clients that wait for each reply would lose throughput instead of filling batches. A pool that always reuses its newest connection can look like such a client, and then gets no batching.
- The workers of a process poll at the same times, so that they share a log node's wake-up. Each process has its own phase, as it would on separate machines.
- A `timerfd` ends the wait. A timeout would be programmed again after every acknowledgement.
- The io_uring backend cannot wait for some sockets only, and does not batch. It was not compared again, so epoll stays the default.

## Measurements

Six shards, 168,000 operations/s, 3,600 connections and 150,000 players. Commit 99510d5 on an idle 32-vCPU guest, three alternating runs of 4 s with
at most 0.1 cores of steal. The floor's p99 was 2.52 to 2.69 ms.

| Interval | Write p99 (ms) | Read p99 (ms) | Iterations/s | Data + log cores | Operations/s per core |
|---|---|---|---|---|---|
| 0 | 3.96, 3.41, 3.41 | 1.04, 0.76, 0.65 | 101,000 | 5.6 + 2.5 | 20,700 |
| 250 µs | 3.87, 3.54, 3.64 | 1.00, 0.81, 0.89 | 42,000 | 5.1 + 2.4 | 22,400 |
| 400 µs | 3.83, 3.77, 3.87 | 1.06, 1.03, 1.10 | 32,000 | 4.7 + 2.2 | 24,300 |

400 µs breaks the latency limit, and 250 µs misses it by 0.02 and 0.05 ms in its better runs. **The default is therefore 200 µs**, which is interpolated and was not itself measured.

I had estimated 4.7 cores in all, with 6 µs per send. The send phase took 2.6 cores at 400 µs, or about 13 µs per send, since on loopback it includes the client's
receive path. Receiving, executing and sending then cost 23 µs per request, and 38,000 operations/s per core allow 26 µs for everything, replicas and log nodes included.

The first version had 43,000 iterations/s and 5.1 data cores at 400 µs. After an early poll, the previous timer still expired and ended the next delay.

## Costs elsewhere

These checks ran on a machine with a load average of 40 to 70, so their latencies and rates decide nothing.

- Three idle data nodes with four workers each ran 1,061 times a second, on 0.07 cores and 22 MB each. Commit 9d4fcc2 had 946, 0.05 and 17 MB. The difference includes all changes since then.
- One connection is not batched: its requests waited 44 µs in the socket, and 44 to 56 µs with batching turned off.
- TLS, bursts every 5 ms, io_uring and a cluster on two cores ran without errors. With TLS and with bursts, the data nodes took as many cores as without batching.

## Polling instead of sleeping

At the peak, in the same series of runs:

| | Write p99 (ms) | Data cores | Steal |
|---|---|---|---|
| Sleeping | 7.1, 7.2, 5.8 | 10.3 | 0.3, 0.4, 0.0 |
| `server.busy_poll = "500us"` | 15.9, 5.4, 5.3 | 12.0 | 2.4, 0.0, 0.0 |

Without steal, polling gains 0.5 ms for 1.9 cores. It also had the worst run. It stays a switch.

## The number of workers

The default was one per core of the affinity mask, which left none for interrupts and background threads, and ignored a container's quota. It is now the number of
cores that can be pinned, within the quota. That is reasoned, not measured: a local cluster sets its own number.

Packing a half-idle node's copies onto fewer workers was not built. At this density a primary's worker is already two thirds busy, so two do not fit on one. At lower loads it would
save idle cores, but a move pauses a shard's clients, and a burst would have to wait for several moves.
