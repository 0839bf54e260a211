# Event loop: epoll or io_uring, sleeping or polling

The io_uring backend was later removed ([commit-path.md](commit-path.md)). Commit bce800a has it.

## Problem

An unpipelined request costs about 10 µs, of which execution is under 1 µs. The rest is the kernel's
TCP path, and at moderate load the wake-up of a sleeping worker. Which of it can the loop avoid?

All figures are from `bench/event_loop.py` (now `bench/variants.py`), three runs on an otherwise idle 32-vCPU EPYC guest, with
three sites 1 ms apart. The first two tables are from commit 842e126, the others from 7988460. The
host withheld CPU time in some runs, which widens the ranges of p99.

## epoll against io_uring

The io_uring backend has multishot receives into a buffer ring, deferred task work, and one system
call for all the sends of an iteration.

| One shard, one worker | epoll | io_uring |
|---|---|---|
| GET/s, 200 unpipelined connections | 90,318-104,935 | 86,209-97,375 |
| SET/s, 1,000 unpipelined connections | 74,687-77,544 | 64,806-70,955 |
| Write p50, one connection (ms) | 2.69-2.79 | 2.69-2.79 |

I expected io_uring to win by about a fifth, because it removes two system calls per request. It
wins nothing: entering the kernel is a small part of the cost, and the TCP work is the same. With
four workers on one shard it reached 199,000-378,000 GET/s against a steady 361,000-376,000; the low
run used only 1.8 cores, so its utilization is still misjudged at times.

**epoll is the default.** io_uring stays behind `cluster.io_backend`, for machines where entering
the kernel costs more.

## Sleeping against polling

`server.busy_poll` keeps a worker polling for a while after its last event.

| One connection, half writes | Read p50 (ms) | Write p50 (ms) | Cores, all nodes |
|---|---|---|---|
| Sleep at once | 0.110-0.133 | 2.69-2.79 | 0.33-0.38 |
| Poll for 50 µs | 0.111-0.133 | 2.69-2.82 | 0.40-0.43 |
| Poll for 3 ms | 0.042-0.044 | 2.59-2.62 | 3.23-3.25 |

A poll helps only if it lasts until the next event, which for a commit is a whole round trip.

Two more variants ran on the game workload with 64 shards. *Paced* sleeps until 150 µs after the
start of the last iteration, to handle more events per wake-up. *Pinned* gives each worker its own
core and keeps all other threads off those cores. "Queued" is the mean number of the nodes' threads
that were runnable without a core.

| 300,000/s, 2,048 connections, 4 workers per node | Read p50 | Write p50 | Write p99 | Cores | Queued |
|---|---|---|---|---|---|
| Sleep at once | 0.18-0.21 | 2.98-3.11 | 4.16-5.11 | 11.7-12.0 | 1.0-1.2 |
| io_uring | 0.18-0.19 | 3.02-3.15 | 4.06-5.31 | 11.7-12.0 | 1.1-1.2 |
| Poll for 50 µs | 0.16-0.19 | 2.98-3.31 | 3.97-6.16 | 12.3-12.8 | 1.1 |
| Paced | 0.32-0.34 | 3.24-3.34 | 4.33-5.37 | 11.6-11.8 | 1.0-1.2 |
| Pinned | 0.17-0.19 | 2.98-3.28 | 3.74-6.29 | 11.7-12.0 | 0.5 |

| 900,000/s, pipelining clients, 5 workers per node | Write p50 | Write p99 | Cores | Queued |
|---|---|---|---|---|
| Sleep at once | 3.54-4.92 | 5.83-9.96 | 12.7-13.6 | 2.8-3.0 |
| Poll for 50 µs | 3.60-3.83 | 6.10-7.47 | 13.8-14.3 | 2.8-3.0 |
| Poll for 500 µs | 3.47-4.26 | 8.91-10.75 | 16.7-17.2 | 2.2-2.4 |
| Paced | 3.57-3.87 | 5.90-6.75 | 13.0-13.8 | 2.9-3.4 |
| Pinned | 3.51-3.80 | 5.05-6.55 | 14.0 | 1.3-1.4 |

- **Workers sleep by default.** Under load, polling buys no latency that exceeds the noise, and a
  long poll makes p99 worse. The switch stays for lightly loaded nodes on dedicated cores.
- Pacing saved no CPU, against my expectation, and added 0.15 ms to a read. It is in commit d27493b
  and was removed.
- Threads wait for a core although half the cores are idle, which suggests that the kernel places a
  woken thread on its waker's core. Pinning halves that wait. It gave the lowest p99 in four of
  the six runs, but the ranges overlap, and it needs every other process kept off those cores. It
  is not built in; `bench/comparison/pinning.py` applies it from outside, now to the log nodes and
  the relay too ([peak-latency.md](peak-latency.md)).

## Prefetching for pipelined writes

In a profile of pipelined SET over 5 million keys, one prefetch instruction took 14% of the worker's
time. It fetched a recycled entry four allocations ahead, and most likely a prefetch that misses the TLB stalls
until its page walk ends. Issuing 16 together cut entry creation from 15.0% to 5.8%. Prefetching the
undo index together with the keys cut the lookup from 10.1% to 3.7%. On a shared, loaded machine,
three alternating runs gave 1.64, 1.88 and 1.64 µs of worker time per SET before, and 1.78, 1.53
and 1.37 µs after.
