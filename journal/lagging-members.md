# Log members that lag, and successors after a site's loss

## Problem

In the first peak run on 96 machines, two shards were out for 22 s and 100 s when a site became unreachable
([scale-out.md](scale-out.md)). Their member in a surviving site was on a starved machine. It voted,
was millions of records behind, and no commit was possible until it had caught up. Afterwards the lag
was reported, but nothing acted on it.

On one machine all members are equally fast, so no test had seen it. The injection point
`log_slow_disk` now limits a log node's writes to 256 KiB/s.

## Options

| Option | Outcome |
|---|---|
| Throttle the primary to bound the lag | Not built. Every write would run at the speed of the slowest disk, and a member that has gone silent would stall writes until it is recognized as such. |
| Let the member skip ahead, and fill the gap later | Not built. The gap holds only records that both other members have, so it looks safe, and it would help a site with a single log node. But storage, elections and the model all assume a log without gaps, and a machine that is too slow stays too slow for the commits that now need it. |
| Move the member to another log node of its site | Chosen. Member moves exist and are verified, and no write waits. |

Two shards, two log nodes per site, 4,000 SETs/s of 256 B, one slow disk in site b, and site a cut off
after 22 s. Three alternating runs on a busy shared machine:

| `replace_lagging_member_after` | Write outage | Write p50 |
|---|---|---|
| 1 h, in effect off | 34, 35 and 39 s | 2.5-4.5 ms |
| 10 s | 280, 289 and 333 ms | 2.6-2.8 ms |

The move began 12 s after the load. The shard is exposed until it ends, and for good in a site with
one log node. A move also needs both other sites, so it cannot help once one has gone.
`topology/lagging_member_stops_shard` shows that as an expected failure. Of the remaining options, the first breaks the promise that one slow disk delays no write.
The outage ends by itself once the member has caught up. `status` reported it only if the lag did not halve in 10 s. It now says that writes wait, and names the node whose return ends the
wait sooner (`topology/status_explains_wait_for_lagging_member`).

## What counts as lagging

- **Time, not records.** The existing warning needs 200,000 records, which is 40 s of a mean shard's
  writes, or 800 MB of 4 KiB values. A member is now *behind* if it lacks what another had 2 s ago.
- **Synced, not received.** A member reports the end of its log in memory, so a slow disk would hide
  up to a whole journal, 224 MiB. The primary now reports what each member has acknowledged.
- **Not gaining.** A node that returns from an outage is behind too, and copying its logs elsewhere is
  slower than letting it catch up. A member moves only if its lag does not halve within the timeout.
  One that downloads a large snapshot shows no progress, and can be moved needlessly.
- **Only to a node that keeps up.** If the link to a site is slow, all its nodes are behind, and nothing moves.
- **Not back.** Rebalancing would refill the emptied node at once, so it skips it for five minutes.

## Successors

The same run left ten machines with two primaries, although 64 shards had 64 surviving machines. The
successor alternated between the two other sites by shard id, whatever their nodes held.

Choosing successors by a matching over the whole map was not enough: the copies were in the wrong
places. The table has the most primaries on one node after the worst site's loss. The first two rows
are optimal matchings computed in a model of the placement; the last is the code, from its unit test.

| Placement | 64 shards, 2 nodes per site | 64, 16 | 64, 32 | 512, 8 |
|---|---|---|---|---|
| One shard at a time; replicas to the nodes with the most primaries | 18 | 3 | 2 | 43 |
| The same, avoiding nodes that already back that site (d4a3632) | 16 | 3 | 2 | 33 |
| Three passes: all primaries, all successors, the remaining copies | 16 | 2 | 1 | 33 |
| An equal share | 16 | 2 | 1 | 32 |

The order is a preference. A successor that is more than 15 ms slower than the other replica loses the
election, and nothing evens that out until the site returns.

## The handover waited for itself

A handover on SIGTERM took 46, 53 and 37 ms at the peak, against a limit of 50. The nodes' logs showed
23 ms between the release and the next primary, where 8 were expected. A stopping node names no
successor, so the copies campaigned in rank order, 15 ms apart, and rank 0 was the primary that had just left.
Every failover paid the same 15 ms. Ranks now leave the current primary out.

With that (45e3bb1, which has other changes too) it takes 21, 27 and 27 ms, alternating with the runs
above on an idle machine. Naming a successor was the other option. It was not built, because a named
successor that cannot campaign delays the others by 150 ms, and a failover would gain nothing.

## Moves that filled disks

In the first [bulk load at real size](real-size.md), lagging members moved to nodes that already had a log. Those disks filled, and two shards stopped.
The planner's model had no sizes on its disks, so its tests saw none of these omissions.

| The check for room left out | It now counts |
|---|---|
| The snapshot, and the next one that is written beside it | The shard's memory for each, which is an upper bound |
| Members that are still arriving or being refilled | The larger of what a node stores and what the map assigns to it |
| Growth. The shards had a fraction of their final size when they moved. | Ten minutes of all the destination's logs at their present rates |

Only a lagging member's move needs room for growth. It is optional, and a member lags when its log grows fastest. The member of a failed node moves wherever it fits now.
On real processes with a slow disk and 40 MB of load, the member stayed when the other node had 96 MiB and moved when it had 8 GiB. No write failed in either run.

## A lagging member that never finished a snapshot

Two members filled their disks without any move. Each was too slow for the uploads, so it copied snapshots from its peers. On a low disk only one snapshot of a shard may be in
progress, and the newer one won. Under a bulk load the next upload began before the copy ended, cancelled it, and then left the slow member out. One member stored no snapshot for over six minutes, and so could not trim.

The snapshot with more bytes now continues, unless its sender has been silent for 3 s. Discarding the member's old log before it copies would free more, but
the member would then lack records that it has acknowledged.
