# Early replies, and the cost of forwarding

## The problem

With [forwarding](forwarding.md) alone, a write from another site still takes two round trips. [Offers](offers.md) let the gateway apply the commit rule itself.
This entry covers the server's side of that, and the CPU time of the whole path.
[forwarding-speed.md](forwarding-speed.md) has the later tuning, which adopted variant D.

## Choices

| Question | Options | Choice |
|---|---|---|
| When the reply leaves the primary | At its execution, with the offer later; or with the offer | With the offer. The primary's sync overlaps the journey of the append, so the first gains nothing and sends more frames. |
| What the gateway tracks | An offer for each reply, or one durable LSN for the stream | One LSN. An offer covers all earlier records of its term, and so do a commit report and a receipt. |
| Where a reply waits | In one queue for the stream, or in its session | In its session, so that a clean read never waits behind another client's write |
| Which reads give up the committed version | Those whose key has an offered record, or all while any offered record is uncommitted | All. A read waits only if its own key has an uncommitted record, and under load such a record is offered for all but the first sync of its round trip. |

## Measurements

An otherwise idle 32-vCPU EPYC machine, 1 ms between sites, and a third of the clients in each site. The scenarios are `peak-direct` and `peak-site` of `bench/variants.py` with 300,000 players:
1.8 M operations/s on 64 shards and four workers for each of three nodes. Each cell lists three runs of 7 s, which alternated. The floor's p99 was 2.6 to 2.9 ms.

| Variant | Write p50 (ms) | Write p99 (ms) | Data node cores |
|---|---|---|---|
| Direct clients | 7.1, 6.2, 6.3 | 12.7, 9.7, 11.1 | 11.0-11.5 |
| Forwarding alone | 7.4, 7.5, 7.0 | 15.1, 14.0, 13.1 | 11.8-11.9 |
| Early replies | 5.4, 6.4, 6.2 | 11.3, 12.6, 13.0 | 11.9 |
| Early replies and A | 6.0, 6.5, 4.9 | 13.5, 13.5, 10.6 | 11.8-11.9 |
| Early replies and B | 5.4, 5.7, 4.7 | 11.9, 12.7, 10.1 | 11.8-11.9 |
| Early replies, A and B | 4.5, 5.0, 4.5 | 9.2, 11.0, 10.1 | 11.8-11.9 |
| **Early replies, A, B and C** | 4.9, 4.7, 4.5 | 10.2, 9.4, 8.8 | 11.8-11.9 |
| The same and D | 5.9, 5.7, 4.4 | 13.0, 19.7, 9.6 | 11.7-11.9 |
| The same, D and five workers | 7.3, 10.8, 5.6 | 16.8, 24.1, 15.5 | 12.4-13.5 |

- **A** forwards requests and sends the links' frames before the worker executes anything, instead of at the end of the iteration.
- **B** gives a shard the same worker on every node. A worker then uses 4 links instead of 16.
- **C** skips the shard's clock and the reply buffer's prefetch in a turn that only forwards. Its gain is within the noise. It stays because it only removes work.
- **D** let a commit report wait up to 1 ms for another frame. It showed no gain, although its first two runs had steal, and it would delay replies when the gateway's member is slow. It was not kept.

Neither A nor B is outside the noise by itself. Together they lower the median by about 1.7 ms, and their range does not overlap that without them.

**The latency limit is missed at the peak, by direct clients too.** The workers are saturated in every row, and the relay and the generator take another 14 vCPUs, so the
table shows queueing, and its core counts say nothing about cost. More workers made it worse, because the machine has no idle core for them.

At density (`density-site`, 200,000 players), early replies gave a write p50 of 2.9 to 3.0 ms against a floor of 2.4 to 2.5 ms, so a write does take one round trip. Its p99 of 4.9 to 5.0 ms
misses the limit of about 3.7 ms. A changed nothing there in its one run without steal: 2.9 and 4.8 ms.

## Where the CPU time goes

One profile of each kind of client at 400,000 operations/s, with one worker for each node, had 18,273 samples in the data nodes for site clients and 15,015 for direct ones.
That is 1.22 times as many, or 1 microsecond more for each operation. The machine was busy, so only the proportions are reliable.

| Part | Added samples |
|---|---|
| KeelKV's own code: a second parse and dispatch, the items and the receipts. No function adds more than 200. | 2,100 |
| The C library, nearly all of it copying requests and replies | 650 |
| The kernel | 450 |

The expectation had been that the links' system calls would dominate. Batching makes them the smallest part. Executing the clients of the primary's own site directly would save about a third of the first two rows,
or 5% of the total, and would need a second implementation of the recovery rules. It was not built.
