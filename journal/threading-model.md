# Threading model

The rule for offloading sockets is superseded by [saturated-shard.md](saturated-shard.md).

## Problem

One worker owns a shard copy, so that its data needs no locks. An unpipelined request costs that
worker one `recv` and one `send`, about 10 µs together, and under 1 µs of execution. A shard
therefore stops near 90,000 requests/s, while one shard can take 5 to 10 times the mean load of
28,000 requests/s. The target asks for 1.4 times Valkey with four I/O threads.

## Options

| | Design | Outcome |
|---|---|---|
| 1 | Run to completion: the owner does all I/O | The fastest path for a request, and the default. Caps a hot shard. |
| 2 | Dedicated I/O threads in front of every worker | Not built. Every request pays two thread hops, also in the usual case of evenly loaded workers. A wake-up from sleep costs about 70 µs here (event-loop.md). |
| 3 | Choose the I/O worker when a connection is accepted | Not built. Connections are pooled and live for days, and nobody knows then which shard will be hot. |
| 4 | Option 1, and a saturated worker offloads live sockets to less busy workers | Chosen |

In option 4 the session stays with the shard. The I/O worker only forwards bytes, in one batch per
loop iteration, and parses nothing: parsing is about 50 ns of the 10 µs.

The first sketch mirrored the whole stream interface across threads: pause, resume, drain
notification, close after flush and byte credits. It was dropped for a smaller rule: anything
unusual brings the socket back to its owner, and flow control exists in one place only.

## Measurements

`bench/event_loop.py --seconds 2 hot writes`, commit 842e126, three runs on an otherwise idle
32-vCPU EPYC guest. One shard, four workers, 1,000 unpipelined connections, GET, closed loop.

| | Requests/s | p99 (ms) | Cores of the primary's node |
|---|---|---|---|
| Option 1 (`server.spread_connections = false`) | 84,049; 93,609; 90,560 | 13.9-17.8 | 0.99 |
| Option 4 | 287,774; 322,905; 342,293 | 5.1-6.0 | 3.55-3.60 |

That is 3.6 times the rate for 3.6 times the CPU, so the hops cost no throughput per core: the
batches amortize them. The measurement starts one second after the load, and a step moves at most an
eighth of the connections every 50 ms.

With evenly loaded workers the mechanism costs nothing measurable: at 900,000 game operations/s on
64 shards, write p99 was 5.8-10.0 ms with it and 5.8-6.4 ms without, and the 10.0 ms run was the one
in which the host withheld the most CPU time.

Writes gain less. With four workers, 1,000 unpipelined connections reach 128,000 writes/s (92,400-128,000) against 79,200 with
one on a steadier machine, and the writes per CPU-second of all processes fall from 52,100 to 28,800
(`bench/compare`).

Option 1 stays behind the switch for a node whose quiet shards must never share a core's time with a
hot one.

## What went wrong

- With io_uring nothing was ever offloaded (85,000-89,000 requests/s on 0.99 cores). The ring copies
  received bytes inside the call that waits, so the loop counted a saturated worker as partly idle.
  The loop now polls first after a long iteration, and io_uring spreads too (event-loop.md).
- The first design let the I/O worker return a socket by itself, at end of input or for a slow
  reader. Output that was still in its mailbox would have been lost. It now only asks the shard's worker to reclaim it.
- A test that moves a socket at random, with pauses, found a fault in the stream layer on its first
  run: with io_uring, a receive in flight at a pause could deliver bytes and the end of input, and
  the handler saw the end first. Epoll never showed it, because it reads nothing while paused.

## Comparing busy workers

Utilization stopped being a usable signal: background work fills idle time, and a loop with spare time spends it on smaller batches. Offloading now ignores background work, and
compares two busy workers by the time that each needs to serve all its ready sockets once. A hot shard was not measured on an idle machine with this rule. On a
busy one, two workers served 60,000 and 90,000 game operations/s, against 76,000 and 77,000 at commit 9d4fcc2.
