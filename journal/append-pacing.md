# Sending appends at once, or pacing them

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

## Choice

The feed interval is 2 ms, since no target depends on a replica's staleness. Appends go at once: write
latency comes before CPU time, and these runs could not show that pacing ever lowers it. The local
interval would be free between distant sites, but the right value depends on the network. Both stay as
settings. The comparison has not been repeated on an idle machine.
