# Eight shards of 31 GB on separate machines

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

## Results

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

## Loading took three attempts

A bulk load writes uncompressed bytes to the log, so each shard's 31 GB had to pass through a 25 GB disk that also holds two snapshots.

1. Unthrottled, the shards took 80 MB/s each. Members on slow machines fell behind, and the controller moved them to nodes that already had a log.
   Those disks filled, and two shards stopped taking the load, at 60% of the total. The controller checks that a log fits now, not that it will fit at its rate of growth.
2. With those moves turned off and `snapshots.log_ratio = 0.25`, I paused the generators with SIGSTOP while a log was long. A pause exceeded their
   retry timeout, and they gave up at 73%. That was a fault of the method.
3. New generators added the remaining players at 33 MB/s per shard.

Only the third attempt's 1.3 million players got requests and were audited. The others occupied memory, snapshots and rebuilds, and were checked
only by the key counts and by the digests that the copies compare.

## What remains

- **Handovers still repeat on noisy machines.** There were 69 in the 18 minutes of loading. A primary's appends saturated its link, so whichever node led looked slow.
  With the doubling backoff that this prompted, there were still 34 in 11 minutes. Two of them reversed a `cluster failover` within a second. No request failed, but no gain is shown.
- A member that is far behind on a small disk can fill it, because it copies a snapshot and segments at once. It recovered without help each time.
- The whole 2 TB has not been run.
