# The speed of forwarding

## Problem

With [early replies](early-replies.md), a write from any site needs one round trip. But `density-site` had a write p99 of 3.8 ms and `peak-site` one of 8.5 ms,
against a limit of about 3.6 ms. This entry supersedes the verdict on variant D in that one.

## Method

A temporary build stamped a sample of requests at 14 points in the generator and the data nodes, on one clock, and read its switches from shared memory.
Variants took turns on one running cluster, in windows of 1.5 s, with compression off. The peak had 300,000 players and density 150,000.
The machines were idle 32-vCPU EPYC guests, whose floor had a p50 of 2.4 to 2.5 ms and a p99 of 2.5 to 2.8. **Only figures within one table are comparable**, and such windows
resolve the median far better than the p99. Two series had 1 to 17 cores of steal and were discarded, and two more were stopped for that reason.

## Where a forwarded write waits

Each cell has the mean of the requests around the median, and that of the requests between the 98th and the 99.7th percentile, in microseconds. The first column of the peak has no tail,
because a stall of the generator fell into its window. Only the last column includes the changes below.

| Stage | Density | Peak, four workers | Peak, five workers, three relay threads |
|---|---|---|---|
| The generator sends, and later reads | 27, 44 | 146 | 167, 309 |
| The request waits in the gateway's socket | 53, 74 | **645** | 185, 549 |
| The gateway forwards it | 22, 22 | 142 | 50, 111 |
| The primary has read it, beyond 1 ms | 58, 138 | 163 | 224, 315 |
| It waits for its turn, and executes | 42, 63 | **661** | 229, 428 |
| The appends leave | 36, 54 | 138 | 47, 99 |
| The primary's member acknowledges | **563, 1,229** | **1,052** | **886, 1,392** |
| The reply leaves | 21, 25 | 49 | 28, 43 |
| The gateway has read it, beyond 1 ms | 57, 86 | 153 | 254, 298 |
| The gateway's member has acknowledged too | 70, **569** | 80 | 137, **912** |
| The gateway sends | 32, 78 | 208 | 91, 281 |
| Total | 2,982, 4,383 | 5,437 | 4,297, 6,734 |

A forwarded read at density took 2,444 and 3,464. Its confirmation had 133 and 466 of that, and no other stage more than a fifth of the tail.

- **At density, the tail is the log's.** A commit waits for the faster of two remote members, but an early reply for the slower of two. A journal write had a mean of 0.4 ms and a p99 of 0.9 to 1.4 ms,
  on the one disk that the three log nodes share. Direct clients hardly see that tail, and site clients see it twice.
- **At the peak, the workers queue.** A write waits for a worker's iteration four times, and an iteration took 0.66 ms on average.

## The least work

| For each | Direct | Forwarded, at least | Forwarded, now |
|---|---|---|---|
| Unpipelined remote read: sends, receives and wakeups of workers | 2 of each | 4 of each | The same, less what shares a frame |
| Pipelined batch: sends to the client | 1 or 2 | 1 | 1 for a remote primary |
| Iteration: sends to peers | 3 | 5 | 5.6; before, 7.3 to 8.5 |
| Request: parses, and copies in user space | 1 and 1 | 2 and 2 | 2 and 5 |
| Reply: copies in user space | 1 or 2 | 2 | 5 to 7 |
| Write: bytes in the log | | About 6 and the reply | About 9 and the reply |

**A send costs 9 to 10 µs**, because loopback runs the receiver's TCP in it, and a receive 2 to 4 µs. All that forwarding adds in user space is 0.94 µs for each operation, and no function has
a tenth of that. Replicas spend about 1% of it on receipts. So the sends were worth reducing, and the framing, the second parse and the receipts were not.

## Changes

The peak on four workers, with one change removed at a time. The counts come from one further window each.

| Variant | Write p50 (ms) | Write p99 (ms) | What the change saves |
|---|---|---|---|
| **All three changes** | 4.39 | 9.4, 7.9, 7.1 | |
| The reads before a batch's write leave without it | 4.92 | 9.8, 10.2, 6.6 | Sends to clients fall from 292,000 to 238,000 per second. |
| Each commit report is sent at once | 4.65 | 8.5, 15.2, 7.9 | At density, frames fall from 170,000 to 150,000 per second. |
| Each direction has its own connection (another cluster) | 4.72 | 10.0, 10.0, 8.0 | Frames per iteration fall from 3.9 to 2.7. |

The first change delays some reads of a remote primary by one sync. The second delays replies by up to 0.5 ms while the gateway's member is slow and the link is otherwise idle.
For the third, the node with the lesser name connects in advance. If both connected on demand, they would usually do so at the same moment, and a stream cannot change its link without a new fence.
After a link has broken, the two directions can therefore stay apart until the next change of stream.

## What gained nothing

| Attempt | Write p50 at the peak (ms) | Without it |
|---|---|---|
| No polling of peers between sends | 5.24 | 4.78 |
| Executing forwarded requests inside those polls | 5.44 | 4.78 |
| Sending the links' frames only after the execution | 4.72 | 4.78 |
| At least 100 µs between two frames of a link | 4.78 | 4.78 |
| Holding a batch's replies in the gateway instead of the primary | 4.65 | 4.78 |
| Holding those of the primary's own site too, until the commit | 4.65 | 4.39 |
| At least 200 µs between appends | 4.52 | 4.39 |
| Prefetching the buffers of a pipelining session, and no clock read for a forwarded request | 4.39 | 4.39 |

I had expected the last row to save 4% of the workers' time. Saturated workers served 815,000 operations/s with both, and 807,000 and 798,000 without either one. In profiles, the stalls
moved to the next instruction that needed memory. Polling for 300 µs before sleeping lowered density's median by 0.1 to 0.2 ms, for two to three more cores.

## A hot shard and large values

These are single windows on the idle machine, with four relay threads. Direct clients pay the delay too.

| Load | Site addresses | Direct clients |
|---|---|---|
| `hot`, saturated: operations/s, data node cores | 267,000 on 6.6 | 245,000 on 4.3, and 331,000 without the delay |
| `hot` at 140,000/s: write p50 and p99, read p50 and p99 (ms) | 3.01, 3.74, 2.56, 3.21 | 4.78, 5.51, 2.36, 2.98 |
| `mix64k`, saturated: operations/s | 19,000 | 17,000 |
| `mix64k` with reads only: operations/s, data node cores | 54,000 on 8.3 | 66,000 on 6.2 |
| `mix64k` at 5,000/s: write p50 and p99, read p50 and p99 (ms) | 3.77, 8.32, 2.49, 3.34 | 4.92, 6.68, 2.26, 2.52 |

A saturated gateway lends its sockets to idle workers, as a primary does. The limit is the primary's one worker, where a request then queued for 1.3 ms. About a third of its time in user space
is in the functions that first touch a forwarded session. I took those for cache misses, and let the link and the scheduler prefetch the sessions of 16 items together. On a busy machine, that **raised** the worker's user time
from 2.27 and 2.26 to 2.61 and 2.72 µs for each operation, in medians of five alternating windows. It was not kept.

Large reads lose the most. Their six further copies are only 7% of the nodes' samples, against 23% for the kernel's further work, so removing one of them was not tried.

## The instruments

| Relay threads at the peak | 2 | 4 | 5 |
|---|---|---|---|
| Mean and p99 of the delay beyond 1 ms, for each crossing (µs) | 154, 660 | 10 to 28, 100 to 200 | 12, 136 |

The generator adds 0.14 ms with eight threads, and 0.33 ms with six. Five workers per node, three log loops, four relay threads and eight generator threads would need 30 of the machine's 32 cores.
With seven generator threads, that layout was unstable: the log nodes got only two cores together, and write p99 was 6 to 43 ms. The cause was not found.

The site scenarios now use four relay threads instead of six, which leaves two more cores to the nodes. `local up` keeps four workers on 32 cores: five, with three relay threads, gave a p50 of 4.15 ms and a p99 of 6.5 and 7.7
on 17.8 server cores, against 4.39 ms and 7.1 to 9.4 on 14.9. Direct clients gained nothing from a fifth worker, for two more cores. On hosts with steal, five workers were faster in two of three
pairs, but each time the faster run also had less steal. So five may be better for site clients, and that is not settled.

With TLS, density collapsed to about 25,000 operations/s for both kinds of clients. While 3,600 connections shake hands, the generator took the servers for failed and asked for the topology every 2.5 ms,
each time on a new connection. Under TLS it now asks every 100 ms. That lowered the data nodes' cores from 16 to 7, but the scenario still reached only 62,000 to 70,000
operations/s, with timeouts, on a host with steal. The remaining cause was not found. With 360 connections and 40,000 operations/s on a busy machine, TLS raised the data nodes' cores
from 2.8 to 3.1 for site clients, and from 2.4 to 2.6 for direct ones.

In the series with steal, the traffic between sites was reported as -94 to 179 MB/s at density. It is the difference of two sums over the relay's open connections, so a connection that is missing from one of them falsifies it.

## Distance to the roofline

Density's median is 0.5 ms above the floor's, of which the log has 0.3. Its p99 of 3.9 to 4.7 ms, and 10.6 in one window, misses the limit, and its reads meet it with 3.3 to 3.5 ms.
At the peak, the work that batching cannot reduce takes about nine of the twelve workers' cores, and a third of that is the clients' sockets. The median is 1.9 ms above the floor's, and the p99 twice the limit.
Direct clients without any delay had 3.3 and 4.5 to 4.9 ms in the same series, so they miss it too.
