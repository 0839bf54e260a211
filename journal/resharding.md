# Pacing slot moves

## Problem

Resharding was correct on its first run, and slow for everyone else: with 0.94 GB under 100,000 game
requests a second, going from 4 to 8 to 4 shards made requests wait up to 490 ms. The goal is 50 ms.

The freeze was the obvious suspect, but it cannot explain a write p99 of 300 ms: it covers at most
1/32 of the slots per move. The timeline showed the delay throughout the transfer. Each move kept 4 MiB
in flight, in chunks of 256 KiB, and the target's worker applies whatever has arrived before it
returns to its clients. So do the target's replicas, on workers that run other shards' primaries.

## Options

| Option | Outcome |
|---|---|
| A configured rate in bytes per second | Not built. The right rate depends on the machine and the data type, and bursts remain. |
| A small window | Chosen. Work queued ahead of a client is bounded by construction, and a busy target slows the source by itself. |

`bench/scaling.py reshard-game` on a dedicated 32-vCPU EPYC guest, three runs each. The two rows come
from different times and commits, not from alternating runs, and the first had four generator
threads instead of two.

| | Grow | Shrink | Write p99 | Slowest request |
|---|---|---|---|---|
| 4 MiB window, 256 KiB chunks, 4 moves at once (fba4388) | 3.1-3.9 s | 5.2-5.6 s | 224-348 ms | 405-490 ms |
| 256 KiB window, 64 KiB chunks, one move per data node (ad3b90f) | 8.1-8.4 s | 11.5-11.9 s | 14-21 ms | 43-103 ms |

On a busy shared machine, with 30,000 requests a second, the window and chunk size without the limit
on moves took the slowest request from 777 ms to 35 and 104 ms. Snapshots were on in the first of those
runs and off in the others, so that only suggests that the window is most of the gain. The limit was
not measured alone.

Moves now take a little over twice as long. One sorted set moves at 37 MB/s, so by extrapolation half
of a 31 GB shard takes about seven minutes, with shards on different nodes moving in parallel.

## The remaining 43-103 ms

A CPU profile was flat: about 30 ns per imported byte, on the target and again on each of its replicas.
What helped was to log the freezes, and every loop iteration above 4 ms of thread CPU time, and to match
those with the profile's samples. That works on a busy machine, where latency alone says little. A
freeze typically took 10-15 ms, so it was never the main cause. There were four others.

1. **Bursts.** The target applied its whole window at once, and clients then got 400 µs. Their queue
   grew to 400 ms in one run. Chunks are now 16 KiB, one is applied per iteration, and clients get a
   share of the time ([request-scheduling.md](request-scheduling.md)).
2. **Replicas without headroom.** The target then imported with a whole core, so a replica that fell
   behind once stayed behind, and applied 512 KiB at a time, for up to 28 ms. The target now pauses as
   long as each chunk took. Two imports and a snapshot could still saturate a worker, so a node takes one.
3. **Page faults.** The first touch of a huge page took 10 ms on this guest ([allocator.md](allocator.md)).
4. **The generator.** Connections to a new primary doubled its descriptor table, which waits for an RCU
   grace period. Its lag was not in the script's output, so this had counted as the server's.

All on eight cores of a busy shared machine, with two workers per node. Only the last two rows alternate.

| Change | Workload | Before | After |
|---|---|---|---|
| Small chunks, one per iteration, and the clients' share | Game, 50,000/s; slowest request | 56 and 416 ms | 124 ms: no gain shown |
| Half a worker and two imports per node, with prefaulted huge pages | Iterations above 8 ms: game; sorted set | 97; 441 | 6; 5 |
| The generator's descriptor table | Set of 1 million members; slowest request | 34-49 ms | 21-24 ms |
| One import per node instead of two | Game, 20,000/s; slowest request | 62 and 75 ms | 42 and 46 ms |

The price is time. The sorted set takes 15-18 s instead of 10, and with one import per node the
three-node cluster needs 1.6 times as long as with two.

On the idle machine, before the last two changes, two of three game runs had a freeze of 45 and 60 ms.
A freeze contains three commits, and at that commit trimming a log could stall commits for 20-45 ms, which
has been fixed since. That is the likely cause, and was not confirmed.
The slowest requests there were 71-74 ms, and 36-53 ms with the sorted set. With all changes (9d32deb), the longest
freezes of three game runs were 28, 38 and 39 ms, the slowest requests 45-66 ms, and a resharding took 26-35 s instead of 10-12.

Not built: postponing snapshots during a move. Each move's deletion cancels the source's snapshot, and
the target's is soon outdated, but a long resharding must still trim its logs.

## A saturated shard

All of this pacing gave clients priority, so a move could lose the race against writes to its own slots. It then
restarted at 256 MiB of backlog, forever, and nothing reported it. Four connections that pipeline `ZADD` into
one set of 100,000 or 1 million members kept 9d4fcc2 from finishing within the test's 60 s.

A larger share for the move only moves the rate at which this happens, and freezing with a large backlog stops
the slots for seconds. Writes to the moving slots are instead limited to half of what the target commits, after an
allowance of 16 MiB during the scan. The backlog then shrinks whatever the load. Reads and other slots do not wait,
and nothing waits for a target that has been silent for 0.5 s. The test with 1 million members now takes 12 s,
including the cluster's start and the loading (one run, on a busy machine).

The first draft counted only unsent bytes. With values of 300 KB, one would be in flight and one waiting at
every acknowledgement, so the move would never freeze. The throttle counts both.

A script's `COPY` or `RENAME` between slots logs only the two names, and the target has only one of the keys, so
every attempt failed. The exporter now sends the destination's value, in steps if it is large, since a
`RENAME` takes constant time and must not stall the worker. The first test of this passed on the old code: a small slot moved between
two scripts.

## Wrong measurements

- The first leaderboard experiment doubled the shard count until the sorted set moved, and ran out of
  ports. The set was in slot 0, which the lowest shard never gives away. It now loads two sets.
- With 512 shards, the outage after a site's loss first read 535-724 ms, while the logs of another
  run showed all 171 elections ending within 40 ms of each other. The generator reports the longest
  gap between two writes of one thread to one shard, and the game mix gave each such pair about eight
  writes a second. With uniform writes it is 354-380 ms.
- One of the three leaderboard runs was cut off by the 60 s limit of the measuring command, which the
  other two also came close to, and has no result.

## A bug: scripts on a replica during a freeze

A replica admitted `EVAL_RO` for a frozen slot, and the script's own slot check then refused the declared
key. The history recorder found it once it sent `EVAL_RO`; earlier tests ran scripts only on primaries, and
none held a freeze. A test now does, through an injection point.

The rolling upgrade test then failed once with the same error, from a replica that still ran 0.1.0. It now
discards exactly that reply from a node that is not upgraded yet, and checks everything else as before.

## Measurements after the pacing

The cluster and the load generator share one EPYC guest, with 1 ms between sites and four workers per
data node. Latency is open-loop, over all requests of the run. No request failed.
`PYTHONPATH=tests python3 bench/scaling.py EXPERIMENT` runs these:

| Experiment | Load |
|---|---|
| `reshard-leaderboard` | Moves one sorted set of 10 million members (374 MB) under 20,000 requests/s |
| `reshard-game` | 4 to 8 to 4 shards with 0.94 GB, under 100,000 game requests/s |

On an otherwise idle machine of 32 vCPUs, at commit 9d32deb:

| Experiment | Runs | Duration | Longest freeze | Write p99 | Slowest request | Generator's longest lag |
|---|---|---|---|---|---|---|
| Leaderboard | 1 | 22 s | 18 ms | 10 ms | 25 ms | 5 ms |
| Game | 3 | 26-35 s each way | 28, 38 and 39 ms | 14, 19 and 21 ms | 45, 66 and 61 ms | 14, 30 and 15 ms |

No slot was frozen for as long as the goal of 50 ms. The game's slowest request exceeded that in two runs
of three; it includes the wait for the worker, the redirection and the generator's own lag.

`bench/scaling.py shards` runs 512 shards in three copies on the idle machine (45e3bb1, 3 runs):

| | |
|---|---|
| From an empty directory until every shard has two replicas | 0.6-0.8 s |
| Idle CPU, in percent of one core | data node 6.1-8.1, log node 2.0-2.4, relay 4.0-4.3 |
| Sockets without clients | 28 per log node; 539 per data node, of which 512 are client listeners |
| Longest write outage of any shard when a site goes silent at 100,000 writes/s | 333-347 ms |
