# Scheduling requests on a worker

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
only together, and the remaining 44-71 ms have not been profiled.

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
