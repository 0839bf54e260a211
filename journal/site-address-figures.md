# Site addresses as clients see them

## Problem

Earlier benchmarks let every client reach every primary without delay, and poll the topology after a failure. Real clients run in all three sites, and stock
libraries do not poll. This entry has the benchmark that models that, and compares direct clients, [forwarding](forwarding.md) and [early replies](early-replies.md).

## The benchmark

Each generator thread has a client for each site. Connections to other sites pass through the cluster's relay, so an isolation cuts them, and any version of the server can be measured.

| Which site sends a request | Outcome |
|---|---|
| One site for each thread | Not built. A thread uses few shards, so the share of remote requests would depend on the placement. |
| One site for each player | Not built. Every pipelined batch would split into three, which changes the peak's cost for a reason other than distance. |
| **The sites take turns with whole batches** | The same batches and connection count as before. Each key is also checked through all three sites. |

With the relay's default three threads, direct clients at density had a write p99 of 1,141 ms, and 9.0 ms with six. At the peak it was 20.7 against 11.0 ms. The first figures would have
credited site addresses with a gain that was the relay's overload, so these scenarios use six threads for every kind of client. The relay still adds more to the tail of direct clients, whose 2,400
connections it carries.

## Sites 1 ms apart

One 32-vCPU EPYC guest **on a shared host, which took up to 4 vCPUs from it**, so tails differ by 2x or more between runs. The scenarios are `density-` and `peak-` with `direct` or `site` of `bench/variants.py`, with 200,000 players.
Three runs of 4 s alternated, with one relay and generator. Single figures are medians. The floor's p50 was 2.4-2.9 ms. [early-replies.md](early-replies.md) has runs on an idle machine.

| Density | Write p50 (ms) | Write p99 (ms) | Read p50 | Hot read p99 | Server cores | MB/s between sites |
|---|---|---|---|---|---|---|
| Baseline d197716, direct | 4.9, 6.2, 7.1 | 8.4, 14.0, 19.7 | 2.2 | 7.5 | 6.4 | 38 |
| Version 0.2, direct (one run had a port conflict) | 6.1, 6.6 | 46.7, 12.7 | 2.6 | 18.2 | 6.7 | 37 |
| Version 0.3, direct | 5.8, 4.7, 6.6 | 13.0, 7.3, 18.6 | 2.3 | 7.1 | 8.2 | 38 |
| Forwarding alone | 7.5, 4.8, 4.9 | 17.3, 8.4, 9.3 | 2.3 | 5.0 | 10.0 | 42 |
| **Early replies** | 3.7, 2.9, 3.0 | 10.4, 7.1, 7.4 | 2.3 | 4.9 | 10.5 | 42 |

| Peak | Write p50 (ms) | Write p99 (ms) | Read p50 | Hot read p99 | Server cores | MB/s between sites |
|---|---|---|---|---|---|---|
| Baseline d197716, direct | 6.8, 6.0, 7.2 | 15.2, 12.5, 16.5 | 5.8 | 9.0 | 11.2 | 393 |
| Version 0.2, direct | 7.1, 5.8, 5.9 | 14.2, 11.3, 11.0 | 4.8 | 6.9 | 11.5 | 396 |
| Version 0.3, direct | 6.2, 5.2, 5.2 | 12.9, 21.5, 10.0 | 3.9 | 5.7 | 12.5 | 402 |
| Forwarding alone | 7.4, 5.6, 5.7 | 15.6, 14.3, 11.0 | 4.7 | 6.9 | 13.6 | 422 |
| **Early replies** | 7.9, 5.0, 4.0 | 20.2, 16.7, 9.3 | 4.3 | 9.4 | 13.6 | 424 |

With one idle connection in each site, in a single run, the write p50 was 5.4 ms in version 0.2, 5.8 ms with forwarding alone and 3.3 ms with early replies.

**No variant is within the latency limit here.** Early replies remove a round trip from the median at density, for 1.28 times the cores of this version's direct clients and 1.6 times those of version 0.2.
At the peak their gain is within this machine's noise, and reads of hot keys are slower.

## Sites 20 ms apart

Nine virtual machines of 4 vCPUs, with round trips of 20.4-21.3 ms between sites and about 2 ms within one. Each site ran 3,000 game operations/s on 600 connections, in three alternating runs of 6 s.
Each figure is the median of the three sites. The first run was the noisiest for most variants.

| | Write p50 (ms) | Write p99 (ms) | Read p50 (ms) |
|---|---|---|---|
| Version 0.2, direct | 40.9, 41.4, 41.4 | 53.5, 48.2, 47.2 | 22.8, 23.1, 23.3 |
| Version 0.3, direct | 40.9, 41.9, 40.4 | 57.7, 55.1, 45.1 | 22.5, 24.1, 22.3 |
| Forwarding alone | 46.7, 45.1, 43.0 | 61.3, 53.0, 48.8 | 28.6, 26.5, 24.6 |
| **Early replies** | 31.7, 27.8, 24.9 | 51.9, 44.0, 31.5 | 28.6, 26.0, 24.6 |

The target of 26 ms is met in one run of three. A gateway adds one hop within the site, which costs 2 ms on this tunnelled network. A noisier cluster gave 32.0, 29.4 and 27.3 ms.
With each site's data node and log node on one machine, one run gave 24.4 ms against 39.8 for version 0.2. Reads then took two round trips in every variant, because another machine must confirm them.

Two runs of each of these conditions, on the noisier cluster, give these ranges of the write p50 in milliseconds:

| Condition | Clients in | Version 0.2, direct | Forwarding alone | Early replies |
|---|---|---|---|---|
| Site c is 20 ms from a and b, which are close. The controller moved all primaries out of c. | a and b | 3.7-6.7 | 5.6-7.9 | 4.9-7.3 |
| | c | 22.5-22.8 | 25.4-26.0 | 23.9-26.0 |
| All sites are close, and b's log disk has 100 operations/s | b | 3.1-3.4 | 5.1-8.1 | 5.9-6.2 |

So a slow local disk does not hold up a gateway's clients, because the primary's commit releases their replies. Where no second round trip can be saved, a site address costs its hop.
It is still the recommended address, because of the next section.

### Again, with the baseline

These runs are of commit 0afd075, with six shards and the same setup: `keelkv bench --players 5000 --threads 1 --rate 3000 --connections 600` in each site, for 8 or 10 s.
The baseline refuses a configuration with `machine`, which is probably why it had not started before. There were three sets of three alternating runs, because the hosts were heavily contended.
For the second set I chose the nine quietest of 18 machines, which did not stay quiet. The third ran on those machines eight minutes later.

| Steal on the six servers | | Write p50 (ms) | Write p99 (ms) | Read p50 (ms) |
|---|---|---|---|---|
| 6-61% | Baseline d197716, direct | 41.9, 55.6, 45.1 | 90, 98, 67 | 20, 25, 20 |
| | Version 0.2, direct | 52.4, 53.5, 46.1 | 145, 84, 58 | 38, 32, 28 |
| | Site addresses | 50.9, 49.8, 43.5 | 116, 82, 61 | 39, 41, 31 |
| 8-41% | Baseline d197716, direct | 56.6, 50.9, 39.3 | 105, 85, 65 | 25, 23, 19 |
| | Version 0.2, direct | 51.4, 50.3, 39.8 | 85, 82, 58 | 31, 30, 23 |
| | Site addresses | 48.8, 41.9, 36.2 | 97, 76, 78 | 43, 36, 34 |
| 0-14% | Baseline d197716, direct | 38.8, 39.3, 38.8 | 41, 45, 52 | 19, 19, 19 |
| | Version 0.2, direct | 38.8, 38.8, 38.8 | 41, 49, 51 | 21, 22, 21 |
| | **Site addresses** | 24.9, 24.4, 24.4 | 36, 51, 49 | 24, 24, 24 |

**The target of 26 ms is met only in the quietest set.** Even there, the clients of site b had 33.0 and 31.2 ms in two runs; its servers were the two with more than 3% of steal.
A forwarded write passes through more processes than a direct one, so the likely cause is that it waits for more delayed wake-ups. That was not traced. In the first set, site addresses gained nothing.

## Another site fails

Nine virtual machines: a data node, a log node and a client machine in each site, with round trips of about 2 ms. Sites b and c each ran 5,000 game operations/s, and
redis-py 7.4, ioredis 6.2, node-redis 6.4 and GLIDE 2.6 with 24 counters each, about 12,000 increments/s together. Each client had one address, default settings and no tokens.

| Fault in site a | Times | Longest wait (ms) | Errors | Increments applied twice |
|---|---|---|---|---|
| The site goes silent | 3 | 173, 156, 180 | 0 | 0 |
| Its data node is killed | 34 | 80 | 0 | 0 |
| It hands over its primaries | 34 | 68 | 0 | 0 |
| Its data node is paused for 0.7 s, every 2 s | 34 | **360** | **297 timeouts in GLIDE** | 0 |

The last row misses the target of 200 ms. After a pause, the node asks for the longest lease of 300 ms, and this run moved a primary back to it at once. GLIDE gives up after 250 ms;
each of those increments was applied once.

With version 0.2 and direct addresses, on six machines, the first three clients were still waiting 25 s after the site went silent, and GLIDE had 632 errors in two such faults.
That run also found [a stall of a second](silent-catch-up-peer.md) in both versions.

The test was repeated at commit 0afd075, after [the fix for pauses](failover-time.md#a-node-that-pauses-repeatedly). Each counter was compared with its acknowledged increments.

| Fault in site a | Times | Longest wait of a stock client (ms) | Errors | Inexact counters |
|---|---|---|---|---|
| The site goes silent | 4 | **220**; each client's second longest was at most 194 | 0 | 0 |
| Its data node is killed | 49 | 154 | 0 | 0 |
| It hands over its primaries | 49 | 153 | 0 | 0 |
| Its data node is paused for 0.7 s every 2 s, and `cluster failover` returns its two primaries each time | 34 | 183 | 0 | 0 |
| The same pauses without that command, which cause one failover in all | 7 | 160 | 0 | 0 |

One wait for the silent site misses the target by 20 ms, and was not traced. The generator's slowest write during the pauses took 223 ms. Site c's client machine had 37% of steal;
site b's clients waited at most 61 ms for a crash and 55 ms for a handover.

## Checked histories

`pytest --site-clients` adds the clients of all three sites to every checked load. Its first run, with 10 million operations and 336 faults, had violations in three tests: after a failover, a repeated read
showed newer state than the script that followed it in its pipeline. The second run found a gateway that never served again, after its own copy had led for 14 ms. [forwarding.md](forwarding.md) has the design that resulted.
After both fixes, ten mostly longer runs with 6.8 million operations and 261 faults passed.
