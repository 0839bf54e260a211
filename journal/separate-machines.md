# Results on separate machines

These runs predate confirmed reads, adaptive leases and the present status exchange.
[performance.md](../docs/performance.md) has the current figures, and [sizing.md](../docs/operators/sizing.md) extrapolates from these.

The machines here are virtual, with 4 GiB for each vCPU, and share their hosts: processor speed
differs by up to a factor of two between them. Their network is a user-space tunnel with a round trip
of 2-3 ms at idle. It carries about 50,000 unpipelined requests a second per machine, which is the limit
in every throughput figure below. No delay was added between sites. A sync takes 0.3 ms.

## The full peak, and the loss of a site

One run, at commit cfca65c.

| Setup | |
|---|---|
| Servers | 96 machines of 4 vCPUs, 32 per site, each with a log node and a data node of 2 workers. They were the fastest 96 of 112 in a CPU probe, and still differed by a factor of two. |
| Data | 64 shards in three copies; 218 million players; 203 GB per copy |
| Clients | 64 machines of 3 or 4 vCPUs, each using the slots of one shard and all of its players |
| Command | `keelkv bench --players 3400000 --leaderboards 1 --slots FIRST-LAST --threads 2 --connections 600 --rate 28125 --warmup 5 --duration 270` |
| Fault | At 62 s site a is cut off from the other sites and the clients. At 104 s it restarts with empty disks. |
| Floor | Every 20 ms during the load, each server times a round trip to another site with a synced 4 KiB write, and each client a round trip to a server |

Latencies are medians over the shards and seconds, and floors medians over the machines.

| Period | Reads/s | Writes/s | Write p99 | Read p99 | Server floor p50, p99 | Client round trip p50, p99 | Cores: data, log |
|---|---|---|---|---|---|---|---|
| Three sites, 0-55 s | 1,500,000 | 300,000 | 23 ms | 15 ms | 4.7, 15 ms | 3.5, 13 ms | 39, 27 |
| Site a unreachable, 60-100 s | 1,499,000 | 300,000 | 33 ms | 16 ms | 5.1, 17 ms | 3.9, 13 ms | 43, 17 |
| Site a rebuilding, 104-252 s | 1,493,000 | 299,000 | 35 ms | 18 ms | 6.1, 25 ms | 4.2, 18 ms | 63, 29 |

A write takes one client round trip and one server floor. Over the whole run its p50 was 12.3 ms, against
8-10 ms for those two, and a read's was 5.2 ms. **The latency limit of the floor's p99 plus 1 ms is missed:** write
p99 is 8 ms above the servers' floor with three sites, a limit that leaves out the client's round trip, and read
p99 is 2 ms above that round trip. The cores are those of the KeelKV processes; the tunnel took 45-58 more.

| Measure | Result |
|---|---|
| Longest gap between acknowledged writes | 474-830 ms on the 22 shards that lost their primary, and 34-126 ms on the other 42 |
| Requests that failed | 0.28% of 486 million. 13,200 were in flight to site a. The others waited more than 5 s on three shards during the rebuild. |
| Rebuild of site a under load | Every log member voted after 113 s, and the cluster reported no problem after 151 s. A snapshot of 1.7 GB loaded in 8-118 s, median 23 s. |
| Failovers without a cause | None, also during the bulk load of 3 million writes a second |
| Audit | 80.8 million acknowledged writes and 404 million reads with no wrong answer; 1,115 million values read back, none lost |

The three shards kept serving, but below the offered rate for about 80 s. Two of them had their primaries on
one machine after the failover, which is more than its tunnel carries. The third was on a machine that lost
up to 1.6 of its 4 vCPUs to its host.

A second failure on the same cluster stopped every process of site a with SIGSTOP at a known time. The clocks
agree within some tens of milliseconds.

| After the stop | Time |
|---|---|
| All 22 shards had a new primary | 370 ms |
| Each of 17 polled nodes listed all of them in `CLUSTER SLOTS` | 298-424 ms |
| Longest gap between acknowledged writes on those shards | 461-636 ms |

**The clients' outage misses the target of 0.5 s.** The generators of exactly those shards stalled for
129-273 ms while they opened 600 new connections, and for 109-388 ms in the first failure.

## Scaling from 3 to 24 data machines

At commit c160bd9. For each data machine (4 vCPUs) there are two shards, a log machine (2 vCPUs) and a
client machine (4 vCPUs) that runs `keelkv bench --players 20000 --threads 2 --duration 12` in a
closed loop. Figures are thousands of operations a second.

| Clients | 3 machines | 24 machines | Share of linear |
|---|---|---|---|
| 600 unpipelined connections, to three machines' shards (`--slots`) | 154, 155 | 1,099, 1,114, 1,124 | 90% |
| 96 connections with `--pipeline 32`, to three machines' shards | 666 | 5,208 | 98% |
| 600 unpipelined connections, to all shards | 154, 155 | 656 | 53% |
| 96 connections with `--pipeline 32`, to all shards | 666 | 1,975 | 37% |

The cluster scales, and a client that talks to every machine does not on this network. With reads
only, which involve no log node, such clients reach 35% of linear. Eight separate three-machine
clusters, run at the same time, reach 92%. [journal/scale-out.md](scale-out.md) has the
experiments.

## Thirty minutes at 500 GB of log an hour

One run, at commit 4376328: 24 shards with 2 GB of data, on six log machines and six data machines of
4 vCPUs. Two generators each ran `keelkv bench --workload strings --keys 250000 --value-bytes 4096
--write-fraction 0.95 --rate 18000 --pipeline 32 --connections 96 --duration 1800`. Use was sampled every 30 s.

| Per node, range over the six | Mean of minutes 2-16 | Mean of minutes 16-30 | Highest sample |
|---|---|---|---|
| Log node disk, MiB | 2,113-2,188 | 2,135-2,316 | 2,683 |
| Log node memory, MiB | 450-517 | 466-539 | 557 |
| Data node memory, MiB | 1,379-1,486 | 1,411-1,517 | 1,570 |

The cluster took 61.6 million writes (252 GB) and 2,394 snapshots, with no error, no failover, no
reloaded replica and a clean audit. Write p99 was 43 ms.

## Thirty minutes at saturation

One run, at commit ea6e7fc, to look for failovers without a cause. This is a small cluster at the highest
unpipelined load that its machines carry, and not the 64-shard peak: four shards on six machines of 4 vCPUs,
each with a log node and a data node. Each shard had a client machine that ran `keelkv bench --players 1000000
--leaderboards 1 --slots FIRST-LAST --threads 2 --connections 600 --rate 0 --duration 1800`.

| Measure | Result |
|---|---|
| Load | 59,000 requests a second per shard on average, 2.1 times a shard's share of the peak |
| Failovers and failed requests | None, in 424 million requests and 11 snapshots |
| Longest gap between acknowledged writes | 55 ms |
| Audit | 20.5 million values, none lost |

## Faults

Three log machines and three data machines of 2 vCPUs. A client machine ran two `python3 -m history record`
and `keelkv bench --players 20000 --rate 6000`. Meanwhile the cluster was resharded through 9, 5, 8, 4 and 6
shards in a loop, with a snapshot after each step.

| Kind | Faults |
|---|---|
| Power loss, which drops unsynced writes | One machine; one site; all log machines, also with full disks; every machine, with one log disk erased |
| Network | A site cut off; one direction only; one pair of sites; a data node from all log nodes; 15% loss with reordering and duplication |
| Processes and clocks | A data node paused for 10 s; a site paused; a site's clocks moved 3 minutes ahead, and another's back; a rolling restart |
| Disks and machines | A disk limited to 20 operations a second while another site is down; all disks full; a log machine and a data machine replaced by empty ones |

| Commit | Reads | Duration | Faults | Reshardings | Recorded requests (successful) | Benchmark replies | Violations |
|---|---|---|---|---|---|---|---|
| 618b7fb | Lease | 215 s | 23 | 18 | 1,580,385 (827,029) | 1,287,551 | 0 |
| 3b90244 | Quorum | 215 s | 10 | 17 | 1,970,134 (1,007,327) | 1,273,736 | 0 |
| 3b90244 | Lease | 130 s | 13 | 6 | 1,259,432 (669,245) | 755,417 | 0 |

Each run's audit read 102,500 values and found none lost. Only the first run checked expiry times closely
(`--clock-error-ms 100`), and only the second moved clocks and replaced machines.

## Version 0.2: the peak on 46 machines

One run, at commit 7f92cee. Each site had 4 log machines and 6 data machines of 4 vCPUs. Each of 16 clients used 1,024 slots and 250,000 players, with
`--rate 112500 --threads 2 --connections 32 --pipeline 512 --arrival-interval 0.001`. That is the full rate, but pipelined and with 4 GB of data, so the rebuild
is not comparable with the one above. A p99 here is a client's median over six seconds.

| Period | Write p99 of the clients | Result |
|---|---|---|
| Three sites | 16-29 ms | |
| Site a is cut off | 20-42 ms | The longest write gap was 156-250 ms for the 12 clients that lost a primary. The 16,113 failed requests were all writes on lost connections. |
| It returns with empty disks | 42-57 ms in the first six seconds | Back to normal within 18 s, and no request failed. About twice the p99 misses the aim of 1.25 times. |
| One data machine has 40 ms of delay, then another 5% loss | No six-second median stands out | Their primaries left after 1.8 s and 2.5 s |

The audit read 20.5 million values back, and none was lost or wrong.

The same cluster then ran three more tests. A p99 here is a client's over the whole run. Each audit read the 20.5 million values back, and none was lost or wrong.

| Test | Result |
|---|---|
| 30 minutes at the peak | No failed request, and no expired lease. Write p99 was 23-39 ms, and the longest write gap 224 ms. A data node's resident memory grew by at most 2% in the last 20 minutes. |
| Twice the peak for 45 s | It carried 3.6 million operations/s with no failed request, at a write p99 of 23-40 ms. So this was no overload, and shedding remains untested on separate machines. |
| Power loss of all 30 servers at the peak, at commit bf9572c, which has two journal writes in flight | They restarted 5 s later. The clients' write gaps were 9.8-14.5 s. |

**The controller moves primaries too readily on these machines.** In the 30 minutes it moved 58 away from a node that reached the log nodes several times more slowly than another, and later moved them back: 112 handovers
without an injected fault. They cost no request. The guests share their hosts, so some of that slowness is real, but whether the handovers lowered any latency was not measured. [The rule has since changed](gray-failures.md#noisy-machines).
