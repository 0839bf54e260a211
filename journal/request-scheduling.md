# Scheduling requests on a worker

The order of an iteration was changed in [stage-timings.md](stage-timings.md) and [saturated-shard.md](saturated-shard.md).

## Problem

A worker serves several shards and thousands of connections. A request should not wait for another
client's large replies or for a storm of new connections, and lookups should be prefetched in
batches even when no client pipelines.

## Design

The loop first reads all ready sockets. The scheduler then parses about 32 requests, from as many
sessions as that takes, prefetches their keys and executes them. A session's turn ends after 64
requests or 200 µs, and the loop sends its output after 400 µs of execution. A request that cannot
run yet stays in the input buffer and is parsed again, so there is no queue of copied requests.

## Measurements

`bench/interference.py --seconds 2`, three runs each on an otherwise idle 32-vCPU EPYC guest. One
worker serves 5,000 small requests/s in an open loop, beside one disturbing client. The table has
the p99 of the small reads in ms, as the range of the runs.

| Disturbance | Before (0418ae3) | After (842e126) |
|---|---|---|
| None | | 0.45-0.50 |
| Pipelined GETs of 256 KiB values | 6.2-7.1 | 0.72-0.75 |
| Pipelined GETs of 16 MiB values | 11.9-14.6 | 2.9-3.0 |
| 10,000 connections open, send HELLO, INFO and CLUSTER SLOTS (64 shards), and close | 411-1,292 | 44-71 |

The disturbing client paid for it with 256 KiB values: 1,000 replies took 0.13-0.15 s against
0.11-0.16 s, which is within the noise.

**Large replies.** The first version let a session produce 16 MiB before it paused, and handed all
of that to one `send`. I expected the 200 µs turn to be enough, but it bounds neither the growth of
that buffer nor the time in the kernel. Now a session pauses at 512 KiB of unread output, and one `send` moves
at most 256 KiB. The two changes were measured only together. A 16 MiB value still costs one copy
of about 2 ms.

Pausing early has a trap: redis-py sends a whole pipeline before it reads, so a server that stops
reading deadlocks with it. A session that is stalled by its output therefore keeps reading, up to
64 MiB. Holding requests instead of replies also bounds memory by what the client really sent.

**Connection storms.** I assumed that accepting 16 connections per iteration was enough pacing. But
their handshakes took longer than an iteration's 400 µs, so the round-robin queue grew to thousands
of sessions, and each established request waited a whole round. Sessions that have not used a key
now have their own queue with a third of the time. The descriptor table is also grown at startup,
because doubling it in a threaded process waits for an RCU grace period. These two were measured
only together, and left 44-71 ms.

Those came from the end of each storm, not from its handshakes. Timing each loop iteration showed
single ones of 20-58 ms, nearly all in `close`. The turn of a session whose client has left takes under
a microsecond, so thousands fitted into one 200 µs slice, and each then cost 25 µs outside it. A slice now
has at most 16 keyless turns. That change alone took the p99 from 82-102 ms to 5.8-7.1 ms on a busy
shared machine (three alternating runs). On the idle machine, 4db8223 has 74-91 ms and 45e3bb1 has
1.0-1.3 ms, with a slowest read of 5-7 ms; a round of the storm takes 1.3-1.4 s instead of 1.2 s.

Thousands of *established* sessions that close at once still queue in epoll ahead of other clients'
requests. That was not measured.

**Other work.** Clients had 400 µs per iteration even when a replica's replay had taken 20 ms of it, so
their queue could grow without bound ([resharding.md](resharding.md)). A slice may now last half as
long as the work before it, up to 10 ms.

## Overload

One worker, 200 connections with a pipeline of 64, five reads per write, same runs. The closed-loop
capacity was 1.10-1.27 M requests/s.

| Offered load, in turn | Served, as a share of capacity | Read p99 (ms) | Errors |
|---|---|---|---|
| 0.5 x | 0.50 | 25-28 | 0 |
| 2 x | 0.95-1.07 | Grows with the client's queue | 0 |
| 0.5 x | 0.50 | 26-28 | 0 |

No election took place. Excess load waits in the clients' sockets, because a session with 256 KiB
of waiting input is not read. The latency at half the capacity is high: requests that arrive singly
need more system calls than the closed loop's full pipelines, so the worker is saturated there too,
and batches grow until it keeps up.

Repeated at 1a8036c on eight shared cores, three runs of 3 s a step: at twice the capacity of 0.91-0.94 M
requests/s it served 1.01-1.04 times that capacity, with no election. Read p99 was 18-21 ms before and
12-20 ms directly after. One run counted 25,486 errors in the overloaded step. The script does not print
their cause; the generator drops requests once 2 million are pending on a thread, which that step approaches.
