# A worker's CPU time at the peak

The aim was a third less user time for each operation through endpoints. **About a sixth was reached,** all of it by [the profile-guided build](profile-guided-build.md) (9 to 12%)
and [huge pages for buffers](huge-pages-for-buffers.md) (5%). No change to the request path's own code gained anything that could be measured. The first entry has the method.

## Where the time goes

These are shares of a worker's busy time, from 21,000 unwound samples before both changes. The load was the game's mix at 700,000 operations/s on 32 shards, with iterations fixed at 500 µs, on a busy machine.

| Step | Share |
|---|---|
| Sends to peers, at three points of an iteration | 17% |
| Sends to clients; receives; polls | 5%; 4.5%; 2% |
| The commands, with Lua; prefetching their keys | 10%; 3% |
| Admission, transactions, sessions and the second parse on the primary | 10% |
| Kept replies and receipts, with their application on the primary | 5% |
| Releasing replies on the primary | 4% |
| The endpoint: parsing and submitting; ordering the replies | 6%; 7% |
| Decoding frames, and the relays | 7% |
| The log client on the primary | 6% |
| Replay, with the samples whose stacks were cut off | 5 to 9% |

At the peak a connection gets a batch of about 56 requests every 16 ms, and each of the 768 paths one request in 0.4 ms. So a connection's buffers, and often a path's state, have left the cache at their next use.
On these guests, a load that misses the core's own 1 MiB took 50 to 270 ns even in huge pages. The most expensive instruction, with 2.6% of the user samples, is the first load of a request when its reply arrives.

## Prefetching, for the fourth time

Earlier attempts ([1](forwarding-speed.md#what-gained-nothing), [2](endpoint-speed.md#what-gained-nothing)) had moved the stalls without removing them. I blamed misses of the TLB, which block a prefetch,
and tried again with the buffers in huge pages. The commit "Prefetch the requests and paths that have left the cache" has the code, and the next one removes it.

| User time for each operation on an idle host (µs) | Three rotations | Mean |
|---|---|---|
| With both parts | 4.22, 4.53, 4.27 | 4.34 |
| Without the connection's: all its requests are prefetched at a reply, held replies three requests ahead, and an output above 2 KiB is swapped instead of copied | 4.19, 4.61, 4.33 | 4.38 |
| Without the path's: its state is prefetched when a request arrives, the ends of its kept replies at the turn, and pipelined replies are linked at once | 4.18, 4.66, 4.23 | 4.35 |

**I had expected 8%, and got less than the 2% that this resolves.** On a busy machine, the files concerned and `memmove` fell from 16.5% of the user samples to 13.5%, and the total stayed the same.
So the TLB was not the reason. A line's share of the samples evidently overstates what its removal saves; why is not known, since these guests have no hardware counters.

## Examined, and not built

| Idea | Why not |
|---|---|
| Reno instead of BBR | Measured: 2.33 µs in the kernel for each operation, against 2.30. |
| Avoiding bare TCP acknowledgements, which were 30% of the packets on a worker's socket to its log node | `tcp_cleanup_rbuf` has 5% of the kernel's samples, so under 2% of a worker. It would take a peek and a second call for each receive. |
| Keeping a read's reply only if a write of its slot follows | The endpoint cannot know that when it sends the read, so such a write would wait for a round trip. |
| Fewer feed messages, so that replay prefetches more keys at once | `log.feed_interval` already gives a message about nine records. |
| Caching whether the topology agrees with a shard's slots | 0.5% of the user time, for a second copy of a fact that guards forced recoveries |
| One message for all of a worker's appends, acknowledgements or offers | The whole log client on the primary has 6%, and the messages already share their packets. |

**So 64 shards still cost more than 12,** because a session's turn and a log entry then have a fifth of the requests.

## Large values and bursts

These are single runs of 3 s on an idle host, with both changes. Direct clients pay no delay between sites, and those of endpoints are in three sites.

| Scenario | Direct: write p50; p99 (ms) | Cluster endpoints |
|---|---|---|
| `large` | 3.01; 5.4 | 3.57; 9.4 |
| `storm` | 2.92; 3.5 | 3.34; 4.9 |
| `mix64k`, operations/s | 15,000 | 4,000, with 8.6 cores of steal |

With the logs in RAM, on a busy machine, `mix64k` reached 27,000 and 12,000 to 14,000 operations/s. All copies in user space were about 17% of the workers' samples through endpoints, no single one had more than 2.5%, and page faults were rare.
Valkey's 167,000 operations/s would be 1.8 GB/s of writes, which three log nodes would write twice each to their shared disk. That gap is therefore not in the request path, and nothing was changed for it.

## What remains above the floor

An operation still takes about 4.3 µs in user space and 2.4 in the kernel, at iterations of 400 µs. A pipelined `GET` on a direct address takes 0.45 µs in all.
A remote request passes through two links, a relay, two sessions and two gates, and its reply is copied up to eight times in user space. Only a shorter path, or fewer requests on it, can remove much more.
