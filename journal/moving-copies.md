# Moving shard copies between workers

Superseded: the mechanism was removed ([commit-path.md](commit-path.md)). Commit bce800a has it.

## Problem

A copy got its worker from its expected role, and kept it. One shard can take ten times the mean load, and a failover
turns replicas into primaries wherever they are. Offloading sockets ([threading-model.md](threading-model.md)) starts only at
90% utilization, adds two hops, and moves no execution.

## Options

Only the last was built.

| Design | Outcome |
|---|---|
| Start a second copy on the other worker, and hand over | Needs the shard's memory twice, and a rebuild. |
| Move the copy, and leave its connections | Every request then crosses threads twice, for as long as its connection lives. |
| Move the leader's log session too | Needs no election, but its read rounds, lease and messages in flight belong to one worker's connections. That would be new protocol states. |
| **Move the port with its sessions, and hand over to the own node** | The log sees an ordinary handover. The database changes its thread by pointer. |

The port stops executing, sends its held replies, and takes its sockets out of the loop. Its sessions stay the same objects,
so users, `MULTI` queues and blocked commands need no copying; each port has its own copy of the users and settings for that.
Tasks for all workers are posted under one lock, so a new topology or a scrape finds a moving port exactly once.

On a busy shared machine, clients of a primary waited for a median of 14 ms (8.7 to 76), and those of a replica for 4 ms
(2.4 to 16). As in any handover, a `WATCH` is invalidated.

A port does not move during a snapshot, a slot move, a slow request or a large write. Nor does one with subscribers: a worker
delivers its own messages before it forwards them, so they could miss one. Its neighbors move instead.

## Policy

Utilization cannot rank workers, because offloading equalizes it and a worker spends spare time on smaller batches. A port's load
is its measured execution time, plus 8 µs per turn for its socket and 1 µs per replayed record. After three seconds in which a
worker has at least 0.4 cores of load and the least busy one a quarter less, one port moves per second, and each at most every 30 s.

## Measurements

`bench/variants.py off:skewed,workers=3,server.move_copies=false on:skewed,workers=3` on an otherwise idle 32-vCPU EPYC guest:
1 million operations/s on 64 shards, and 160,000 more on one. These are the latencies of the even load in ms, in three
alternating runs of 3 s after 8 s of warm-up. Sockets may be offloaded in both.

| | Write p50 | Write p99 | Clean read p99 | Data cores | Steal | Errors |
|---|---|---|---|---|---|---|
| Copies stay | 3.70, 3.74, 4.59 | 7.3, 6.8, 9.3 | 3.4, 3.7, 4.7 | 8.1-8.3 | 0.1, 0.2, 1.3 | 0 |
| Copies move | 3.51, 3.64, 3.47 | 5.6, 5.8, 7.7 | 2.4, 3.0, 2.9 | 7.9-8.1 | 0 | 0 |

Moving won each pair, so it is the default. The ranges of write p99 overlap, and the steal favored it. Turn it off where no
request may wait for a move.

## What went wrong

- **A request could go unanswered.** Leaving a worker took the session out of the ready queue, and nothing scheduled it again
  until its client sent more. That needs a queue that outlasts the move, and a client that then stays silent. The tests' clients
  kept sending, and it showed only under ThreadSanitizer, as one replica read without a reply. A test now queues 150 scripts.
- Large writes were merged at the same time. Inside a record group the database is not the whole state, and a copy that moves
  there has to rebuild. I found that by reading the merge; `bug_move_copy_inside_group` now shows it.
- The first test of the policy used the generator in a closed loop. On a machine with a load of 60 nothing moved, probably
  because the generator could not keep the worker 40% busy. Its load is now scripts, for which the client only waits.
