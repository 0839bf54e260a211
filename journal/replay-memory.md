# Holding the memory limit when a reservation does not

This supersedes "Buffers on a replica" in [remote-reservations.md](remote-reservations.md).

## Problem

The bound of 110% rested on assumptions, and each had a counterexample. Every test named here uses a limit of 192 MiB, and fails on the earlier server.

| Assumption | Counterexample |
|---|---|
| A client that holds lent memory is stalled | One that reads a large reply slowly was never disconnected, so data and buffers could each fill the limit. |
| Every replica has answered the reservation | A paused replica is skipped. It replayed the result when it resumed, and reached 248 MiB. |
| Buffers below 32 KiB do not matter | 5,000 idle site connections kept 64 KB each on the primary, and every write got `OOM`. |
| Pub/Sub queues are small | Each could hold 256 MiB, whatever the limit. |

The earlier tests had readers that never read, replicas that all answered, and few connections.

## Options for the replica

| Option | Verdict |
|---|---|
| Refuse the write until every replica has freed its memory | A reader or a silent site would make writes fail. |
| Keep granted reservations out of what is lent | It does not help a replica that was never asked. |
| Check resident memory where the replay allocates | Chosen. It depends on no estimate and no message. |

Before each fragment and each large allocation, a replay on another thread reads the resident size. Above 107% it demands the lent memory and waits for it. If
it would still pass 108%, it drops what it has built. A late refusal usually aborts the group, and nothing is lost. If the write commits, the copy is
unloaded like a [returning copy](returning-copies.md) that does not fit. A copy whose shard has no other primary never waits, because a failover matters more.

The first version gave up only if the counted data exceeded the limit. That count is updated every 50 ms, in which a replay builds half of such a node: it reached 238 MiB, and
212 MiB with a current count, because the process is larger than assumed. The resident size alone is simpler and holds.

## Clients

While a write needs lent memory, or the data has grown so far into it that 106% is reached, a buffer may wait for its client for 100 ms, whether or not it moves. The memory monitor starts
that eviction itself, since a worker's tick is too late. Sessions free their empty buffers after an idle second, and keep less capacity when they are many and memory is short.

| Test in `test_budgets.py` | Highest peak of a node, on a loaded machine |
|---|---|
| Stalled readers | 196 MiB; it had been up to 209 |
| Slow readers and 90 MiB of ordinary writes | 202 MiB |
| Slow readers and one write of 90 MiB | 195 MiB |
| 3,000 site connections that each read 28 KB once | 146 MiB |
| 500 MB of messages with a paused node | 71 MiB |

## Limits

Ordinary records and the load of a snapshot are not checked in this way. The primaries' admission and the sizes in their status bound those, with a delay.

## The headroom has a fixed part

On two cores, the test with a limit of 192 MiB failed in three runs of eight, and reached up to 111.6%. The 2% between the check and the promise were 3.8 MiB.
After a check, a replay can take a huge page while the prefaulting thread catches up by two more, and those 6 MiB do not shrink with the limit. The headroom is
now at least 9 MiB, or 5% if that is less. Sixteen runs then passed, and the seven that gave the copy up in the replay peaked at 105.7 to 107.6%.
