# The game's real size on separate machines

There have been two runs. The first, with [eight shards](#the-first-run-eight-shards), found the faults that would have stopped the second.

## The whole 2 TB

This is one run, at commit 8cf5ba0.

| Setup | |
|---|---|
| Machines | 64 per site, virtual, each with 4 vCPUs, 16 GiB and 25 GB of free disk. Their network is a user-space tunnel with a round trip of 2-3 ms, and no delay was added. Their hosts took a median of 5% of their CPU time, over 12% from a tenth of them, and at times 78% from one. |
| Nodes | Each machine has a data node with one copy, and a log node with another shard's log. Half of those in sites b and c also run a generator. |
| Data | 64 shards of 620,000 JSON players: 436,480,000 keys and 2 TB, in three copies |
| Settings | `workers = 2` and `pin_threads = false` for the shared machines; `snapshots.min_log_size = "5GiB"` and `log_ratio = 0.25` for the small disks |
| Bulk load, for each shard | `keelkv bench --workload players --players 620000 --leaderboards 1 --slots FIRST-LAST --seed N --state FILE --threads 3 --load-rate 8500` |
| Peak, for each shard | The same data, through a site address on another machine: `--rate 28125 --connections 48 --pipeline 64 --arrival-interval 0.001` |

A disk holds only one log with two snapshots, so the run needed 192 disks. Separate log and client machines, as in the first run, would have taken about twice the cores.

| Measure | Result |
|---|---|
| Bulk load | 802-810 s at 2.5 GB/s, without an error or a member move |
| Resident memory of a copy | 6.8-7.6 GB at the peak, with or without snapshots. The bulk load took 8.8 GB, and 10.2 GB on one machine. |
| Snapshot | 5.9 GB, in 52-127 s with all shards at once; the median was 75 s |
| Site a cut off, with 30 primaries | No request failed. 26 shards had a new primary within 0.21 s of the first, one after 0.43 s, and three after 1.2 s. |
| Site a rebuilt from empty disks, under load | 58 of its 64 log members voted, and 57 copies served, after 55 s. The cluster reported no problem after about 180 s. |
| Loading a copy's snapshot in that rebuild | The median was 34 s and the longest 89 s. **48 of 65 loads met the target of 40 s**, before the replay of 0.6 GB of log. |
| Cold start after SIGKILL, with empty page caches | The first shard served after 41 s and the last after 74 s. With all 192 copies loading at once, the median load took 55 s and the longest 135 s. |
| Requests in 642 s | 191 million writes and 964 million reads, with no wrong answer. **255,485 failed**, on three shards. |
| Audit after the cold start | All 436,480,000 keys were read back, and none was lost or wrong. One machine vanished during its last seconds, for an unknown reason. |

| Period at 1.8 million requests/s | Write p99 | Ratio | Read p99 | Cores: data, log | Handovers |
|---|---|---|---|---|---|
| The bulk load's last snapshots and compression, 152 s | 30 ms | 1.74 | 29 ms | 123, 46 | 14 |
| Steady, 92 s | 17 ms | | 17 ms | 66, 33 | 7 |
| Snapshots of all shards at once, 70 s | 26 ms | 1.53 | 25 ms | 92, 48 | 0 |
| Site a cut off, 32 s after the failover | 18 ms | 1.04 | 17 ms | 72, 25 | 0 |
| The rebuild's first 50 s | 30 ms | **1.77** | 29 ms | 89, 46 | 16 |
| The whole rebuild, 184 s | 21 ms | 1.24 | 20 ms | 73, 35 | 23 |

A p99 is the median over shards and seconds. **The target of 1.25 is missed while most of the site rebuilds.** It then received about 20 GB/s, and other processes, mainly the tunnels,
took about 200 of the same machines' cores, against 160 in the steady period. Whether a real network shows this was not measured. Reads slowed as much as writes, so the disks are not the cause.

### The failed requests and the slow failovers

Seven shards had a second with a p99 above 2 s. Six of them had a machine that was losing 37-78% of its CPU time then; the seventh was not explained.

| Failures | Machine |
|---|---|
| 211,364 were not sent within 5 s | The gateway's, with 37% steal while it also took a snapshot |
| 44,075 were not sent within 5 s | The generator's own, with 78% steal |
| 46 got `UNCERTAIN` | That same machine, which had one of the shard's two remaining log members |

**A slow gateway keeps its clients.** Primaries leave a slow machine, but nothing moves the clients of a site address off one. That remains open.

The three slow failovers looked like [the stall on a silent peer](silent-catch-up-peer.md). But each old primary lost its last connection to another site, and stepped down, a second after the
others did. So the cut evidently reached those paths late, and the primaries rightly kept their leases until then.

### Handovers

| Period | First run, per shard and hour | This run |
|---|---|---|
| Bulk load | 29 | 14 in the first four minutes, and then 4.8 |
| Peak | 23 | 4.3, including the returns to the rebuilt site |

That is still 110 handovers in the bulk load and 49 at the peak, under [the new rules](futile-handovers.md). No lease expired without the cut.
To see whether they gain anything, a separate program timed each machine's round trips to its copy's log machines for 400 s of the bulk load. It covered 16 handovers from slow primaries.
From 3 to 12 s after each, the successor's typical delay was 2.0-8.5 ms and the former primary's 3.1-30 ms. The successor was faster in all 16, and at least twice as fast in 8.
The first four minutes were not timed, and many of their shards returned within 20 s, so those handovers probably gained little.

### Two uploads kept the members apart

Near the end of the bulk load, a log node reported a full disk 28 times, and each recovered without help. A slow member that one upload had left out accepted a second copy's upload, which the other two
[refused for lack of space](lagging-members.md#a-lagging-member-that-never-finished-a-snapshot). That upload continued on the one member. The others then copied its snapshot, and so refused the next upload too.
An upload that a member refuses for this reason now ends unless two sites still accept it. That has a unit test, but the run was not repeated.

## The first run: eight shards

No shard on separate machines had been larger than 3 GB. The available machines have at most 32 GiB of memory, so the real size
became possible only with compression. This is one run, at commit 236db93 with default settings. The data was loaded at 52c1f7f.

| Setup | |
|---|---|
| Data nodes | 4 per site, with 8 vCPUs and 32 GiB; two copies each |
| Log nodes | 8 per site, with 3 vCPUs and 25 GB of free disk; one log each |
| Data | 620,000 JSON players of 50 KB per shard: 6.82 million keys, 31 GB |
| Load | 28,125 requests/s per shard, its share of the peak, with 62,000 players online. The clients used the addresses of sites b and c. |
| Command, for each shard | `keelkv bench --workload players --slots FIRST-LAST --rate 28125 --connections 48 --pipeline 64 --arrival-interval 0.001` |
| Machines | Virtual, behind a user-space tunnel with a round trip of 2-3 ms and about 70 MB/s per connection. Four of the twelve data nodes lost 28-33% of their CPU time to their hosts. |

### Results

| Measure | Result |
|---|---|
| Resident memory of a node with 62 GB of data | 13.1-13.9 GB under load, and up to 14.8 GB after the rebuild: 0.21-0.24 bytes per byte |
| Snapshot | 5.9 GB, in 71-121 s with all eight at once |
| Log | 600 B per write, with receipts |
| Cold start of every node, with empty page caches | The first shard served after 32 s and the last after 75 s. |
| Loading one copy | 30-116 s in the cold start, and 81-118 s in the rebuild. The target is 40 s. |
| Site a cut off, with one primary in it | No request failed. The worst p99 of one second was 285 ms. |
| Site a rebuilt from empty disks, under load | The cluster reported no problem after 127 s. |
| Requests in 441 s | 16.4 million writes and 82.8 million reads; no error, retry or wrong answer |
| Audit | 14.4 million keys read back, none lost or wrong |

| Period | Write p99, median over shards and seconds | Range of the shards' medians |
|---|---|---|
| Steady | 27 ms | 11-46 ms |
| Snapshots | 32 ms | 11-72 ms |
| Site a cut off | 29 ms | 10-90 ms |
| Rebuild | 27 ms | 12-40 ms |

The ratios to the steady period are at most 1.17, but that period is itself slow, so they would hide a few milliseconds. A `PING` on a node's own loopback
had a p99 of 0.4-1.2 ms on the two nodes without steal, and 5-12 ms on the four with the most. The slowest request took 1.3 s, during the snapshots; it was not traced.

A load of 81-118 s is 50-73 MB/s of snapshot, about what one connection carries here. That suggests the tunnel as the limit, but I did not profile it.

### Loading took three attempts

A bulk load writes uncompressed bytes to the log, so each shard's 31 GB had to pass through a 25 GB disk that also holds two snapshots.

1. Unthrottled, the shards took 80 MB/s each. Members on slow machines fell behind, and the controller moved them to nodes that already had a log.
   Those disks filled, and two shards stopped taking the load, at 60% of the total. The controller checks that a log fits now, not that it will fit at its rate of growth.
2. With those moves turned off and `snapshots.log_ratio = 0.25`, I paused the generators with SIGSTOP while a log was long. A pause exceeded their
   retry timeout, and they gave up at 73%. That was a fault of the method.
3. New generators added the remaining players at 33 MB/s per shard.

Only the third attempt's 1.3 million players got requests and were audited. The others occupied memory, snapshots and rebuilds, and were checked
only by the key counts and by the digests that the copies compare.

### What it left open

There were 69 handovers in the 18 minutes of loading, and 34 in the next 11 minutes; see [futile-handovers.md](futile-handovers.md).
Two members that were far behind filled their disks; [lagging-members.md](lagging-members.md#moves-that-filled-disks) covers that and the moves.
