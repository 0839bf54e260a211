# Sending appends at once, or pacing them

Superseded: appends and syncs are no longer deferred ([commit-path.md](commit-path.md)). Commit bce800a has these mechanisms.

## Problem

At the target load a shard writes every 0.2 ms, so an entry rarely holds more than one record. Each
worker iteration with a write costs three sends, three wake-ups of log nodes and three acknowledgements.
A profile at 100,000 writes/s on 64 shards put 64% of a data node's time and 80% of a log node's in the
kernel, and no function of the protocol above 1%. The lever is the number of messages, not their encoding.

All shards of a worker already share one send per iteration. Three further ways to merge messages were
built, each as a setting:

| Setting | Merges | Cost |
|---|---|---|
| `log.min_append_interval` | A worker's appends. After a longer pause it still sends at once. | Up to that interval per write |
| `log.min_local_append_interval` | Only the appends to the worker's own site, whose acknowledgement would otherwise wait a round trip for a second one | None below the round trip between sites |
| `log.feed_interval` | The commits that a log node sends to replicas | Replicas are that much staler |

## Measurements

`bench/log_protocol.py one-shard-pacing`: unpipelined SET from 1,000 connections, one shard, 2 s per run,
settings alternated. CPU time of all data and log nodes per write, in microseconds: median and range. The
machine was shared, with a load average of 40 to 70 on 32 cores. Latencies varied tenfold between repeats
and are left out.

| Append | Local append | Feed | Runs | At 20,000 writes/s | Closed loop |
|---|---|---|---|---|---|
| 0 | 0 | 0 | 3 | 78 (72-104) | 34 (31-49) |
| 0 | 0 | 2 ms | 6 | 71 (61-96) | 31 (27-36) |
| 100 us | 0 | 2 ms | 3 | 64 (55-78) | 32 (32-35) |
| 250 us | 0 | 2 ms | 6 | 63 (46-76) | 29 (24-34) |
| 500 us | 0 | 2 ms | 3 | 59 (51-70) | 33 (32-33) |
| 0 | 1 ms | 2 ms | 6 | 61 (52-73) | 32 (29-37) |

Each setting saves about a tenth below saturation, and every range overlaps the others. A saturated
worker gains little, because its iterations are long and batch by themselves.

The expectation was a much larger gain on the 64-shard game workload. Two runs per setting showed none
(`pacing`: 5.4 to 6.8 cores at 100,000 operations/s and 6.7 to 9.9 at 400,000, in no order). Those clients
already send in groups every 250 us, and five of six requests are reads that wake the worker anyway.

## First choice

The feed interval is 2 ms, since no target depends on a replica's staleness. Appends go at once: write
latency comes before CPU time, and these runs could not show that pacing ever lowers it. The local
interval would be free between distant sites, but the right value depends on the network. Both stay as
settings.

## Counting the packets

Confirmed reads later put the log node's loop on the path of every read, and that loop was saturated at the peak. A
preloaded `send` classified the frames of every packet. *Density* is 6 shards at 168,000 unpipelined operations/s, with
clients already [read in batches](input-batching.md); *peak* is 64 shards at 1.8 million. Thousands per second in the whole
cluster, with messages in parentheses. A mixed packet counts in its first row. Each column is the least disturbed of three runs, and
the host still withheld about 2 cores, which enlarges batches.

| Packets | Density | Batched | Peak | Batched |
|---|---|---|---|---|
| Appends | 30 (30) | 21 (22) | 80 (315) | 48 (210) |
| Acknowledgements | 18 (18) | 16 (16) | 37 (175) | 29 (142) |
| Confirmation requests | 3 (13) | 7 (13) | 19 (27) | 24 (26) |
| Confirmation results | 9 (13) | 11 (13) | 18 (27) | 19 (26) |
| Feeds | 2 (5) | 3 (5) | 5 (50) | 5 (50) |
| Leases, clock samples, credits, commit announcements | 1 | 1 | 2 | 3 |
| **All between workers and log nodes** | **65** | **59** | **160** | **127** |
| Replies to clients | 168 | 169 | 217 | 216 |
| TCP segments without new data, those of the relay and the clients included | 23 | 18 | 122 | 111 |
| Wake-ups of workers, log loops, journal threads | 19, 10, 13 | 15, 11, 14 | 9, 5, 11 | 11, 7, 13 |

*Batched* covers the local and one remote member. A packet is one `send` and at most one `recv`, which together cost an echo server 14 µs.
**So all these packets cost about 0.9 of 7.3 cores at density, and 2.2 of 14.3 at the peak.** I had expected most of the
distance to 4.4 and 9 cores here, but removing every one of them would reach neither. Density is also close to its minimum: six workers that
each need one append and one confirmation per 400 µs, with their answers, make up to 60,000 packets a second.

## Batching what no commit waits for

A commit waits for the second acknowledgement. `AppendChannel` keeps a moving average of each connection's time from append to
acknowledgement, and the leader ranks its members by it. The fastest is batched for half of its lead, the slowest for half of a commit's
time, and neither for over 2 ms.

- The interval counts from the previous send, so a lone write goes to all three at once.
- Every member is normally sent an entry before that entry commits. No timeout has to detect a dead site: in the simulator, a stalled
  member adds less than half a commit's time to the writes in flight, and then loses its rank.
- No commit rule changes. To the protocol, a batch is a delayed message.
- Commit announcements skip a member with unsent entries, or each shard would send one every 4 ms. A handover first sends what was deferred.

An idle 32-vCPU guest, 300,000 players, three alternating runs of 4 s, commit 26e3fac. Steal was at most 0.4 cores.

| Load | Batched | Write p99 (ms) | Clean read p99 (ms) | Data cores | Log cores |
|---|---|---|---|---|---|
| Peak | Nothing | 7.0, 6.1, 5.9 | 3.9, 3.6, 3.5 | 10.5-10.7 | 3.6-3.8 |
| Peak | The local member | 6.2, 6.7, 7.0 | 3.5, 4.3, 4.3 | 10.5-10.6 | 3.5-3.6 |
| Peak | Also one remote member | 5.7, 6.1, 6.2 | 3.4, 3.5, 3.6 | 10.4-10.5 | 3.3-3.4 |
| Peak | Also one send pass per 300 µs | 6.3, 6.2, 6.6 | 3.7, 3.6, 3.8 | 10.6 | 3.2-3.3 |
| Density | Nothing | 3.70, 3.60, 3.60 | 1.04, 1.02, 1.03 | 4.7-5.6 | 2.5-2.6 |
| Density | The local and one remote member | 3.90, 3.83, 3.87 | 1.20, 1.06, 1.03 | 4.9-5.0 | 2.3 |

Each step saves 0.1 to 0.2 cores. At the peak the latencies overlap; the two worse runs of the second row also had 0.4 ms more
generator lag. At density, write p99 rose by 0.25 ms in every run. I attribute that to the remote member, because a commit no longer takes the
faster of two paths, but density was not measured cleanly with only the local member batched.

Batching has a second cost. Confirmation requests used to ride on every local append, even with one in flight. More of them now need their
own packet, and a read can wait for two round trips inside the site: 0.47 ms at most in the simulator.

## What else was tried

- **Pacing by the number of clients** (`SendPacer` in commit 26e3fac, removed). The period was 1 µs per recently active client, up to
  300 µs, so that a few closed-loop clients never wait. Reading clients in batches does the same one step earlier, and saves their wake-ups too.
  Forced on at the peak, it saved nothing overall.
- **Letting a batch share the next sync** (`Append::max_sync_delay`, kept). In a profile of one shard at density, the journal threads used almost as much
  CPU time as the log loops. **Its gain is not shown.** In the one comparison the host withheld 1.5 to 11 cores, and syncs ran back to back anyway: journal threads
  woke 13,800, 13,900 and 2,900 times a second with it, and 19,800, 13,400 and 2,700 without.
- **Preferring the next site** between equally distant ones, so that each log node syncs at once for only one site. My first version made that member rank as 6% faster.
  The simulator showed that it was then batched while the local member was stalled, although commits waited for it. The preference now only orders the two slower members.
- **One frame and one acknowledgement for all shards** was not built. They already share a packet. In a profile at 300,000 operations/s on 16 shards, no function of the
  log node's own had over 0.5% of the nodes' samples, against 25% for two kernel functions that switch to and wake threads.
- **Holding feeds back for a confirmation's packet** was not built either. Feeds are 4% of these packets.

## Choice

The local member is batched, and so is a remote member that is over a quarter slower than the other, since it rarely answers first. Equally
distant members both get each entry at once, because write p99 comes before 0.2 cores. `log.hedge_appends = false` batches one of them.
Unequal distances were checked only in the simulator. TLS, bursts, 1:1 mixes, idle CPU time and one connection's latency were not measured.
