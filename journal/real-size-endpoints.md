# The real size on cluster endpoints

## Question

**Where does the time go when 2 TB serve the peak to clients in all three sites, each with keys of all slots?** [The table for one machine](where-the-time-goes.md) has 200,000 players.
[The earlier run of 2 TB](real-size.md) predates the endpoints, and each of its clients used one shard. Does a site's loss at that size lose an acknowledged write?

One machine cannot answer that: the three copies take 1.5 TB of memory.

| Resource | Need | Smallest cluster of the available virtual machines |
|---|---|---|
| Disks | 192 log members, each with two snapshots of 5.9 GB and a log | 192 machines, because each has 25 GB free |
| Memory | 192 copies of 7.6 GB, and up to 10.2 GB in the bulk load, beside a log node and a generator | 16 GiB each, which come with 4 vCPUs |
| Rate | 9,375 requests/s on each of 192 endpoints | A tunnel has carried about 26,000/s with a fan-out of 24 |

So the run has 192 machines of 4 vCPUs. Six such machines first load two shards, because only they can show whether this release's bulk load fits their disks and memory.

## Answer

**The 2 TB loaded, and nothing was lost or wrong. These machines carried only a third of the peak: 600,000 requests/s.** From 1.2 million on, one overloaded shard and the endpoints' resends delayed every client by over a second.
The servers used 13 to 17% of the CPU time, the tunnels about as much, and about 40% was idle.

## Method

This is one run, of a profile-guided build of 3295ccb8 with [one fix](endless-defragmentation.md) from the rehearsal. Both together took 502 core-hours.

| Setup | |
|---|---|
| Machines | 64 in each site, with 4 vCPUs, 16 GiB and 25.7 GB of free disk. Each ran a data node with one copy, a log node with one member, and a generator. |
| Steal | At 600,000 requests/s, the hosts withheld 4.5% of the median machine's CPU time, 17% at the 90th percentile and 53% at most. |
| Network | A user-space tunnel, also within a site. No delay was added, because the floor's median was already 2.2 ms. It sent 314 MB/s from the median machine when all sent at once, and 71 from the slowest. |
| The tunnel's cost | 0.55 cores on each machine at 600,000 requests/s, for 17,600 packets/s sent and 2,800 TCP connections. Without clients it still took 0.24 cores, for 4,600 packets/s. |
| Data | 64 shards, 40,000,128 JSON players and 200,064 of a small data set: 442,202,112 keys. A copy had 6.7 to 7.1 GB resident in the median, and 11.0 GB at most. |
| Settings for the machines | `workers = 2`, `pin_threads = false`, `min_lease_duration = "500ms"`, `lease_duration = "2s"` |
| Settings for the disks | `snapshots.min_log_size = "4GiB"`, `log_ratio = 0.25`; `spread_load = false`, and 1 h for `replace_node_after` and `replace_lagging_member_after`, because no disk has room for a second member |

Each machine ran these commands. The load and the audit used direct addresses, as `import` does, and the measurements used the machine's own cluster endpoint.

```sh
data="--workload players --players 208334 --scatter-slots --threads 1 --seed MACHINE --state FILE --no-audit"
keelkv bench --address HOST:7000 $data --duration 0 --load-rate 2833 --load-pipeline 16 --timeout 1200
keelkv bench --address HOST:6999 $data --rate 3125 --connections 96 --pipeline 256 --arrival-interval 0.001
latency_floor --listen 0.0.0.0:6920 --file FILE & latency_floor --server HOST_IN_NEXT_SITE:6920
```

A patched generator resumed the load at a given key, and audited a range of keys. A sampler read `/proc` each second.

## The table

A latency is the median over the 192 generators, for successful requests, with their retries. A share is the mean over the machines, of their 4 vCPUs.
For the load it covers the time in which the generators kept their rate, and for the audit the time until 90% had finished.

| | Bulk load, 2 TB | 600 k/s, 40 s | 1.2 M/s, 25 s | **The peak:** 1.8 M/s, 15 s | Audit, 200 GB |
|---|---|---|---|---|---|
| **Time** | 1,079 s | | | | 93 s |
| **The limit** | 207 s | p50 2.2 ms, p99 8.5 ms | The same | The same | 10 s |
| How it was counted | 65 GB through each tunnel at 314 MB/s: every byte goes to a primary, three log members and two replicas. Snapshots are left out. | `latency_floor` between sites, without load; the median machine. Under this load it had 4.6 and 15.5 ms. | | | 3.1 GB through each primary's tunnel |
| Over the limit | 5.2 times; the generators' rate alone allowed 809 s | **19 times** at p99 | Overloaded | Overloaded | 9 times |
| Half, 90% and the last had finished | 903, 947, 1,079 s (shards) | | | | 44, 46, 93 s (generators) |
| **Write p50; p99** | 27-38 ms; 56-60 s, with the generator's queue | **30; 159 ms** | 1,409; 1,963 ms | 1,778; 3,490 ms | |
| Write p99 at the 90th percentile of generators, and the worst | | 206; 780 ms | 2,181; 4,765 ms | 4,127; 5,704 ms | |
| Read p50; p99 | | 29; 159 ms | 1,409; 1,980 ms | 1,778; 3,859 ms | |
| Failed requests | 1,381, which were loaded again | **0** of 24 million | 1.5% | 3.8% | 0 |
| **Computing:** the servers in user space | 18%, over half of it compression | 6% | 8% | 10% | 7% |
| **Sending:** the servers in the kernel; the tunnel | 9%; 12% | 7%; 14% | 7%; 13% | 7%; 14% | 4%; 12% |
| The generator | 3% | 3% | 3% | 3% | 7% |
| Interrupts, kernel threads and other processes, not told apart | 21% | 21% | 21% | 21% | 19% |
| **Disk:** idle with I/O pending; time in which the device was busy | 2%; 25% | 1%; 16% | 1%; 14% | 1%; 13% | 0%; 2% |
| **Waiting:** idle; withheld by the host | 29%; 8% | 41%; 7% | 42%; 6% | 38%; 7% | 44%; 7% |
| From execution to commit, p50; p99 | 6; 97-153 ms | 5.4; 25 ms | 6.3; 29 ms | 7.4; 43 ms | |
| Of that, the journal's sync, p50; p99 | 0.6; 9 ms | 0.5; 6.9 ms | 0.5; 6.8 ms | 0.6; 7.6 ms | |
| Cores of data nodes; of log nodes | 162; 39 | 83; 18 | 92; 17 | 110; 17 | 75; 7 |
| Requests that endpoints resent each second | | 350 | 980,000 | 2,200,000 | |
| **Why the last were last** | Slow snapshots on machines with steal filled the log disks of 14 shards. | Steal: the 19 machines with the most had a write p50 of 42 ms, and the 19 with the least 27 ms. | All waited for shard 24. | All waited for at least four shards. | The last generator's machine had 41% steal. |

The load's time is the sum of two parts, of 539 and 540 s, without a pause of 122 s between them. The second repeated 21 s of the first.
The audit's generators started up to 15 s apart, and had 111 million retries, for `MOVED`. Those were not traced.

## Reading

- **At 600,000 requests/s the machines wait for the network.** A write makes up to three round trips through tunnels: to the site's relay, to the primary and to the log. The commit is 5 of its 30 ms.
  Requests of endpoints gave no samples of stages in this build, so the other 25 ms are not divided.
- **The data's size is not the cause at that rate.** With 200,064 players, the same machines had a write p50 of 31 ms and a p99 of 131 ms. They carried 1.2 million/s without an error, at 66 and 545 ms, and also failed at the peak.
- **The number of machines probably is,** with the steal of the slowest. In the rehearsal, six machines with a small data set each served the peak's 9,375 requests/s at a p50 of 4 to 6 ms and a p99 of 13 to 16 ms. An endpoint there had one peer in its site, and here 63,
  so hardly two requests share a packet. Batches of 20 ms instead of 1 ms did not carry the peak either.
- [The earlier run](real-size.md) carried the peak on such machines, at a write p99 of 17 ms. Each of its clients talked to one gateway, and depended on one shard. Its hosts were others.

### One overloaded shard stalls every client

At 1.2 million/s, the workers of shard 24's primary went from 0.55 to about 0.9 cores, and its requests began to time out. Its three relays then each forwarded about 340,000 requests/s, against 5,300 on the median relay.
That is 55 times the shard's share of the load, and it lasted until the generators stopped.

An endpoint [ends a shard's stream](../docs/contributors/endpoints.md#resends) when its oldest request times out, and resends all unanswered ones on the next. Under a steady load, the next request is then about to time out too.
The counters agree: 5,000 new streams each second, with 195 resends for each. A connection's replies are ordered, and nearly every connection had a request for that shard, so the median of all clients rose to 1.4 s.

**This is open.** What might help: a timeout that fails its request but keeps a stream that still delivers replies, and a limit on the resends to one shard.

### A starved replica fills the log disks

The replica that takes a shard's snapshots is chosen by the shard's ID, even if it is slow or far behind. Its snapshot then trims little, and while it uploads, a disk has no room for another copy's.
Snapshots above 4.5 GB took 103 s in the median, and up to 222 s. Shard 57's replica had 28% steal and was 1.4 million records behind. Its successor was slow too, and the shard refused writes for about 220 s in all.
Two such replicas were restarted during the pause. Two others fell behind the trim point again and again, and were still loading at the end. **This is open too.** It needs a bulk load, or disks as small as these.

## The loss of a site

Site a was cut off for 38 s at 600,000 requests/s, the highest rate that had no error. Its own clients got errors meanwhile. After 9 s, the clients of the other sites took over its share of the rate.

| Measure | Result |
|---|---|
| New primaries | All 20 within 1.25 s of the start of the cut, which itself took 1.2 s to reach every machine. The leases were longer than the default. |
| Clients in sites b and c | No request failed. The median generator's slowest write took 1.0 s. |
| Write p50; p99 with two sites | 40; 325 ms |
| In the 28 s after the site returned | 33; 268 ms, and no request failed |
| Answers in all measurements with 2 TB | 171 million, of which 28 million were writes. None was wrong. |
| Audit | All 44,406,230 keys of the players who had a write after the load: none lost or wrong. The other 90% were only counted, and the count was exact. |

A further step of 28 s is left out, apart from its answers: the audits of sites b and c began during its end, and 152,786 requests of site a then failed.
Each generator has its own keys, so this does not check what a client in the isolated site reads of others' writes.

## The load took four attempts

The generator had only loaded this size with one process for each shard. The local rehearsal and the one on six machines showed none of these faults.

| Attempt | Result | Cause | Change |
|---|---|---|---|
| 1 | About 600 keys/s for each shard instead of 8,500, and up to 34 epochs | Each generator asked a random node for the slot map every 2.5 ms, on a new connection, while any reply was 50 ms late. The generators took 0.46 cores each, and the control threads 0.14. | One query a second in a load or an audit, and longer leases. Their gains were not separated. |
| 2 | 61 shards at the full rate, and three at 1,100 to 1,400 keys/s | A shard that fell behind got 512 requests from each generator, or 450 MB. They probably timed out and were resent faster than it could execute them. | `--load-pipeline 16`. The slowest shard then ran at about 80% of the rate. |
| 3 | Stopped at 58% | A full log disk answers a block with `EXECABORT ... OOM`, and the generator retried only `OOM`. | It retries both. |
| 4 | Continued from there to the end | | |

`tests/integration/test_bench_checks.py` has a test for each of the three changes.
