# The figures of commit 9d4fcc2

This was the performance page of that release. Its targets have since been tightened, and [performance.md](../docs/performance.md) has the current figures.

On one 32-vCPU machine, 64 shards in three copies carry the game's full peak of 1.5 million reads and
300,000 durable writes a second on 14.3 server cores, with no error and no wrong answer.

- **Write p99 at the peak is 12.6 ms** (8.3 to 16.5), and 7.2 ms (6.0 to 9.6) with a core for each event
  loop. The limit is about 3.7 ms, so this is missed.
- **Within the latency limit,** one run of three reached 100,000 operations/s, or 11,400 per server
  core, and the other two exceeded the limit at every rate. With a core for each loop, the three runs reached
  26,000, 12,500 and 0 per core. At the peak, outside the limit, it is 126,000 per core.
- **A silent site stops writes to its shards for 326 ms** (314 to 348) at the peak, and loses nothing.

The *floor* is one round trip between sites plus one durable 4 KiB write. The *latency limit* is the
floor's p99 plus 1 ms, for all writes and all reads.

## Targets

Figures are the median and range of three runs. Those of separate machines, of the refill and of the copy that is
behind are from earlier commits; their links have the method. Valkey 9.1.0 runs with durability off, except that
*durable Valkey* has `appendfsync always`, two replicas 1 ms away and `WAITAOF 1 1 0`.

| Measure | KeelKV | Reference | Target | Result |
|---|---|---|---|---|
| Write p50, one connection | 2.72 ms (2.69-2.98) | Floor 2.39 ms (2.39-2.52) | Floor + 0.2 ms | **Missed** by 0.13 ms |
| Write p99 at the peak, 4 million players | 12.6 ms (8.3-16.5) | Floor p99 2.72 ms (2.72-2.85) | Floor + 1 ms | **Missed** |
| Read p99 | 12.1 ms (7.9-16.0) | Valkey 1.4 ms (1.1-9.0) | Floor + 1 ms | **Missed** |
| Read p99 of clean keys | 6.9 ms (4.5-9.8) | Valkey 1.3 ms (1.1-7.1) | 1 ms | **Missed** |
| Write p99 on [separate machines](separate-machines.md) | 23 ms | Floor p99 15 ms | Floor + 1 ms | **Missed** |
| Writes/s, one shard, 1,000 unpipelined connections | 79,200 (50,600-81,000) | Durable Valkey 36,100 (21,400-38,900) | 4x | **Missed**: 2.2x |
| The same per CPU-second of all processes | 52,100 (33,900-53,200) | 30,500 (18,900-31,900) | 2x | **Missed**: 1.7x |
| Writes/s with four workers† | 128,000 (92,400-128,000) | Durable Valkey is slower with four I/O threads: 11,400 (8,450-19,900) | 4x | **Missed**: 3.5x its best figure above |
| SET/s, one worker, 200 connections x pipeline 64, 5 million keys | 932,000 (749,000-1,000,000) | Valkey 599,000 (566,000-613,000) | 2x | **Missed**: 1.6x |
| GET/s | 1,950,000 (1,790,000-2,050,000) | 779,000 (688,000-898,000) | 2x | Met: 2.5x |
| Unpipelined GETs per CPU-second† | 76,700 (69,800-79,400) | Echo server 70,100 (56,200-75,000); Valkey 53,700 | 85% of echo | Met |
| Unpipelined GET/s, one shard, four cores† | 284,000 (252,000-316,000) | Valkey, four I/O threads, 158,000 (158,000-178,000) | 1.4x | Met: 1.8x |
| ZADD/s, pipelined, 5 million members | 436,000 (411,000-501,000) | Valkey 130,000 (120,000-140,000) | 3x | Met: 3.4x |
| ZREVRANK/s | 1,340,000 (1,250,000-1,470,000) | 222,000 (195,000-238,000) | 3x | Met: 6.0x |
| RAM per string: 16 B key, 100 B value† | 141.2 B (141.2-141.6) | Valkey 171 B | 142 B | Met |
| With a TTL† | 141.4 B (141.2-141.6) | 196 B | 155 B | Met |
| Per hash of 20 fields† | 418 B (412-419) | 512 B | 436 B | Met |
| Per sorted-set member of 12 B† | 40.8 B (40.4-41.8) | 69.2 B | 44 B | Met |
| Write outage at the peak, silent site | 326 ms (314-348); nothing lost | Valkey 1,710 ms (1,600-1,800); a value lost or wrong in one run | 500 ms | Met |
| The same on separate machines | 474-830 ms; new primaries within 370 ms | | 500 ms | **Missed** |
| Planned handover† | 26-96 ms in six runs | 27 ms (21-27) on the steadier machine, at `45e3bb1` | 50 ms | **Missed** in four runs of six |
| Failovers without a cause in 30 minutes | None on four saturated shards | | None | Not measured at the 64-shard peak |
| Log replay, records/s† | 1,840,000 (1,650,000-1,910,000) | | 1 million | Met; **missed** on the [large shards](#large-shards) |
| Failover to a copy that is 200,000 records behind† | 90-175 ms | A current copy 22-24 ms ([journal](read-modes.md)) | + 250 ms | Met |
| Write p99 during a snapshot and its trim† | 8.3 ms (4.9-8.5) | Without one 5.9 ms (5.1-6.8) | 1.2x | **Missed**: 0.95x, 1.26x and 1.40x |
| Slowest read, which bounds a stall† | 9.2 ms (4.0-13.3) | Without one 4.0 ms (3.5-6.7) | 10 ms | Met in two runs of three |
| Extra RAM, 1 million players† | 1.2% (1.2-1.3) | | 5% | Met |
| Rebuild from a snapshot, keys and values† | 543 MB/s (507-547) | Valkey's RDB load 64 MB/s (60-73) | 5x | Met: 8.5x |
| Rebuild of 31 GB with a tail† | 39 s | | 120 s | Met |
| Refill of a log node† | 984-1,304 MiB/s | The disk, 2,500-3,500 MiB/s ([journal](snapshot-storage.md)) | 70% | **Missed**: 29-52% |
| Scale-out from 3 to 24 machines | 90% with clients that each use three machines; 53% with clients that use all | [separate-machines.md](separate-machines.md) | 85% of linear | Met only with the former |
| Read p99 of keys that are being written† | 0.72 ms (0.48-1.84) | Valkey 1.16 ms (0.25-2.56) | 1 ms | Met in two runs of three |

† On a second, noisier machine; see [Method](#method).

## Latency against load

![Write and read p99 against load](images/latency-against-load.png)

| Operations/s | Write p50 (ms) | Write p99 (ms) | Write p99.9 (ms) | Slowest write of all runs (ms) | Generator lag p99 (ms) | Server cores | Write p99, pinned (ms) |
|---|---|---|---|---|---|---|---|
| 100,000 | 3.6 | 6.4 (3.7-14.3) | 8.1 | 28 | 0.76 | 8.6 | 3.6 (3.4-4.5) |
| 300,000 | 4.3 | 8.3 (4.5-14.4) | 10.5 | 29 | 1.1 | 11.0 | 4.4 (3.8-4.4) |
| 600,000 | 4.9 | 10.1 (5.4-18.6) | 12.7 | 33 | 1.3 | 12.3 | 4.3 (4.3-4.6) |
| 900,000 | 4.6 | 9.4 (6.2-14.2) | 12.6 | 29 | 1.0 | 13.5 | 4.7 (4.1-5.5) |
| 1,350,000 | 5.3 | 11.0 (7.2-16.8) | 14.5 | 31 | 1.8 | 14.0 | 6.0 (5.2-6.5) |
| 1,800,000 | 5.5 | 12.6 (8.3-16.5) | 18.4 | 40 | 2.6 | 14.3 | 7.2 (6.0-9.6) |

*Pinned* is `--workers 5 --pin-threads`: each worker, log node and relay thread has its own core. It uses
16.0 cores at the peak. Valkey, with 64 primaries and no replicas, has a write p99 of 1.4 ms (1.1-8.9) there, on 18 cores.

The ranges follow the host. It made the vCPUs wait for 24, 87 and 429 s in the three repetitions, whose p99 at the
peak was 8.3, 12.6 and 16.5 ms.

![Acknowledged writes per second while a site goes silent](images/failover.png)

The failover plot is of commit `35a38d4`.

## Large shards

`bench/large_rebuild.py`†, one run each, with two copies and 30,000 requests/s during the snapshot.

| Shard | Snapshot | Extra RAM | Write p99: without, with | Slowest read | Rebuild | Replay of the tail |
|---|---|---|---|---|---|---|
| One sorted set of 40 million members | 7.6 s | 0.4% | 3.9, 6.6 ms | 9.2 ms | 34 s | 10.1 million records at 514,000/s |
| 68 million strings of 400 B, 31.2 GB | 408 s | 0.3% | 14.4, 13.9 ms | 480 ms | 39 s | 12.4 million records at 991,000/s |

The sorted set misses the replay target, because every record changes one tree, and the p99 during a snapshot. The 31 GB shard misses the replay target by 1%, and the snapshot's
limit on stalls. That run had two log nodes, one of them in tmpfs, and left the machine no free memory; the stall was not traced.

## Distance from the roofline

| Path | Limit | KeelKV | What is between them |
|---|---|---|---|
| One write | Floor, 2.39 ms | 1.14x | The client's round trip, and the hand-offs to and from the journal thread |
| Write p99 at the peak | Floor p99, 2.7 ms | 4.6x; pinned 2.7x | Waiting for a CPU. A write passes up to nine sleeping threads, and with 30 vCPUs in use one wake-up has a p99 of 0.7-0.9 ms. The generator alone lags by 2.6 ms ([journal](peak-latency.md)). |
| CPU on 64 shards | | 8.6 cores at 1/18 of the peak, 14.3 at the peak | The cost is per wake-up, not per request ([journal](event-loop.md)) |
| Unpipelined read† | Echo server, 14.3 µs | 13.0 µs | Nothing: two system calls dominate both |
| Unpipelined write | Those two system calls | 12.6 µs on the worker, 19 µs in all processes | Replication, on three log nodes and two replicas. The target of 4x would leave 7 µs, less than one worker needs for the calls. |
| Pipelined GET and SET | About 0.1 µs: two prefetched random reads | 0.51 and 1.07 µs | Parsing, copying and socket I/O; for SET also effect, undo and three appends ([journal](request-cost.md)) |
| Pipelined rank | About 0.19 µs: four prefetched random reads | 0.75 µs | See the [journal](sorted-set-layout.md) |

## Gain over the baseline

The [baseline](baseline.md) is commit `d197716`, run alternately with the current code. Pipelined writes
gained clearly. Latency did not: the ranges at the peak overlap, and the baseline's runs were disturbed less by the host
(2 to 16 s of waiting, in runs a third as long).

| Measure | Baseline | Now |
|---|---|---|
| Write p99 at the peak | 11.7 ms (8.9-12.5) | 12.6 ms (8.3-16.5) |
| Write p50, one connection, above its floor | 0.29 ms (0.26-0.30) | 0.33 ms (0.30-0.46) |
| Unpipelined writes/s | 72,200 (71,200-82,100) | 79,200 |
| Pipelined SET/s | 560,000 (532,000-585,000) | 932,000: 1.7x |
| Pipelined GET/s | 1,750,000 (1,710,000-1,830,000) | 1,950,000: 1.1x |
| ZADD/s | 372,000 (365,000-400,000) | 436,000: 1.2x |
| ZREVRANK/s | 1,160,000 (988,000-1,170,000) | 1,340,000: 1.2x |

## Other workloads

One shard and one worker. The game rows are one run at commit `c160bd9`, and the last row is three at `fc93b5a`.

| Operations/s | KeelKV | Valkey |
|---|---|---|
| Game workload, pipelined | 730,000 | 441,000 |
| The same with one write per read | 583,000 | 397,000 |
| 64 KiB strings, one write in six | 11,200 (7,700-12,600) | 34,000 (30,500-36,500) |

The large values are probably bound by the one disk of the three log nodes ([journal](request-cost.md)).

TLS for clients and between nodes costs 26%: the unpipelined game workload reaches 17,000 operations
per CPU-second (16,700-18,900) with it and 22,900 (21,700-24,900) without, in three alternating runs at
commit `7426896`.

| Further figures | Where |
|---|---|
| Every command family against Valkey | [command-speed.md](command-speed.md) |
| The peak, failover and sustained load on separate machines | [separate-machines.md](separate-machines.md) |
| Resharding, and 512 shards | [resharding.md](resharding.md) |
| Log nodes; interference and overload | [log storage](log-storage.md), [request scheduling](request-scheduling.md) |

## Method

```
bench/compare --seconds 3     # about 35 minutes; needs micromamba, for Valkey and matplotlib
bench/compare --only NAME...  # some targets; --help lists the options
```

It measures the servers alternately, and writes `table.md`, `results.json` and the two plots to
`build/comparison`. `--scale` shrinks the data and the peak for a smaller machine.

| | |
|---|---|
| Machine | An otherwise idle 32-vCPU AMD EPYC guest: 24 vCPUs for the servers and the relay, 8 for the generator. † marks a second such guest, with a lower priority on its host. A build ran beside the last repetition of the memory measurement. |
| KeelKV | Commit `9d32deb` (`cb58a34` for the 31 GB shard): three sites, 1 ms each way, real syncs to one shared disk. The peak and the write outage have six workers per data node. Automatic snapshots are off in those, and in the replay, snapshot and rebuild runs. |
| Load | [`keelkv bench`](../docs/operators/benchmark.md), 3 s per figure after 1 s of warm-up, with new data and every answer checked. The GETs per CPU-second use `valkey-benchmark`. |
| Peak and write outage | Open loop; 512 pipelined connections; requests arrive in groups every 250 µs. The outage has 1 million players and freezes a third of the primaries. Valkey has one replica per shard there, and a node timeout of 500 ms. |
| Floor | `latency_floor`, through the cluster's relay, while the cluster is idle |
| Server cores | CPU time of all data and log nodes, without the relay |
| RAM | Growth of the primary's resident set per item |
| Replay and rebuild | From starting a replica's process until it serves 10 million keys |
