# Relieving a hot shard

## Problem

Only an even `reshard` existed. A shard with 15% of the load saturated its worker, the other shards of that worker fell seconds behind, and nothing named the cause.

## Options

Only the chosen options were built. The others' costs are computed for 1.8 M accesses per second on 12 workers, of which one shard has 270,000. Its worker then has 397,000, and the others 127,000.

| Question | Option | Result | Chosen |
|---|---|---|---|
| What moves first | The worker's other primaries | It is free, but leaves 270,000 on that worker, and the primaries stay uneven afterwards. | Only if no slot range is worth moving |
| | Ranges of the hot shard's slots | Every worker ends below 1.1 times the mean, at the price of copying data. | Yes |
| | The copy, to another worker | It relieves nothing that a handover does not, and a copy's port belongs to its worker. | No |
| How many ranges in one decision | One, and then measure again | At least four rounds of 3 s | No |
| | All, as a list of assignments in the map | One round. `move-slots` uses the same list. | Yes |
| Sign of saturation | Busy time | Loops fill spare time with smaller batches: [89% at a tenth of the peak](where-the-time-goes.md). | No |
| | Under 10% of idle time and iterations above 0.5 ms for 2 s, with 1.5 times the mean count of accesses | The count keeps a slow machine or even overload from moving data. | Yes |
| Load of a slot | A counter for each slot | 64 KiB and one more cache miss for each copy | No |
| | The sample of `HOTKEYS`, one access in 128, merged into 16 ranges | Nothing on the path of the other 127 | Yes |

A range moves only if its target stays below its source. That rule, and not a timer, is what prevents oscillation: each move lowers the sum of the squared loads.
In the planner's model, a hot shard is spread within 10 s and nothing changes in the following minute.

I first estimated a range by its shard's mean size of a slot. An independent model tester had a leaderboard of 190 MB in the hot slot: its move did not fit, was repeated every 32 s for good, and blocked every later resharding.
A target's nodes now need room for the whole source, and otherwise only primaries move. A move that has begun still cannot be cancelled.

The counts ignore what a command costs, and the work of gateways and replicas. A worker that slow commands saturate is therefore not relieved.
`cluster top` could have asked each primary for its keys. The reports travel in the copies' status instead, because the controller needs the slots there anyway, and an operator may reach only a load balancer.

## Measurements

`bench/surge.py`, alternating with `--no-spread`, on an idle 32-vCPU guest. The host withheld CPU time during the first pair.

| | Without moves | With moves |
|---|---|---|
| Share of the added even load that was served | 54, 64, 75% | All |
| Timeouts | 8.4, 4.6, 1.4 million | None |
| Write p99 of the base load at the end of the surge | 5.2, 1.9, 2.7 s | 23, 13, 36 ms |
| Its worst second | 5.2, 2.6, 2.7 s | 1.3, 1.2, 0.6 s |
| Write p99 of a light client of other shards: before; in the surge (ms) | 21, 4.2, 3.9; 18, 16, 15 | 8.4, 4.3, 4.0; 18, 14, 14 |
| Slots that the hot shard kept, of 256 | 256 | 64, 39, 38 |

The other shards' p99 misses the target of twice its usual value, with or without moves: the surge is the whole peak, whose [own p99](endpoint-speed.md) is 12 ms.
The data was small, so a real shard's moves would take minutes. A site's loss during the surge was not measured.

## Parallel moves

A node took one import at a time, because [two could saturate a worker](resharding.md). With three data nodes, that was one move in the whole cluster, and a new shard's first move waits 0.75 s for its announcement.
Each worker now takes one import, or several of 4 MiB in all. A target sees the memory of other imports late, so a further import needs room for the largest size of each.

An empty cluster now grows from 64 to 512 shards in 5.5 to 5.7 s. Release 0.4.0 had not finished after 100 s, on a busy machine. The rate with data was not measured again.

## Open: the cost of a role change

`bench/scaling.py handover` gives about 40 ms of each control thread for one handover at 512 shards, on a busy machine. 55% of it is `build_topology()`, half of that for the site views, and 10% the controller's step.
It runs about four times for each handover. The profile is flat below that: map lookups by node name, and copies of strings. A tenth of the time needs routes that consecutive topologies share, which was not built.
A later profile had the same shape: `publish_topology()` took 64% of the thread. Even without it, about 14 ms would remain, so 3 ms also needs a controller whose step follows the change.

## Tests

`tests/unit/control/slot_moves_test.cc` has the planner's cases, and `tests/fault/test_move_slots.py` the two commands. `bench/surge.py` runs the surge.
