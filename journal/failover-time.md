# The write outage of a failover

## Problem

With revocation ([read-modes.md](read-modes.md)) a crash cost under 30 ms in the simulator, and 84 to 129 ms
at the clients at the peak. A silent site cost about 330 ms. The targets are 50 and 160 ms, and 25 ms for a handover.

## Measurements

`bench/variants.py LABEL:peak,fault=KIND` on an idle 32-vCPU guest: 1.8 M operations/s, 64 shards, of which 21
are affected. Each cell has three runs of 4 or 6 s, in milliseconds from the fault. "Before" has the earlier
server and the earlier generator.

| Fault | Sockets closed | Last election won | Longest write gap at the clients | Target |
|---|---|---|---|---|
| SIGKILL, before | 20, 26, 25 | 39, 43, 41 | 102, 97, 106 | |
| SIGKILL | 3, 1, 1 | 16, 16, 16 | 63, 55, 51 | 50: **missed** |
| Silent site | | 114, 111, 126 | 143, 159, 164 | 160: **missed** in one run |
| Handover of a node | | All within 5, 1 and 2 ms | 47, 32, 41 | 25: **missed** |
| 20 ms more delay each way | | 1,741, 2,066, 1,996 | 87, 65, 60 | 3 s: met |

Each of the 15 runs had no election before its fault and exactly 21 after it. That is far from the 30 minutes
that would rule out false failovers.

**What remains is after the elections.** The slowest shard's first write is acknowledged 29 to 48 ms after the
last election. That part was not traced. The candidates are the slot map query, the new connections, the
generator's rerouting of the requests that it has queued, and the new primaries' work on that burst.

## Sockets close after the memory is freed

The last thread of a dying process frees the address space before it closes the files. That took 20 to 26 ms
with a million players, and should grow with the data. The simulator closes sockets at once, and so missed it.

| Option | Outcome |
|---|---|
| Threads with file tables of their own, whose connections close early | Not built: any of them can be the last thread, so it takes two, and a new message that ties them to the workers' connections |
| A supervisor that holds duplicates of the sockets and shuts them down | Not built: `wait` reports the exit equally late |
| An idle process that shares the address space, and exits after the node | Chosen. It gains 17 to 25 ms here. |

`ps` shows the memory twice. The OOM killer kills both processes, so that case may be as slow as before.

## The generator

It noticed a dead primary only after 50 ms without a reply, even if the connection had been reset, and then
asked for the slot map every 10 ms. It now asks from its next check after a lost connection, every 2.5 ms. The time from
the last election to the end of the gap fell from 54-65 ms to 35-47 ms. That gain is the client's and not the
server's. Its back-off of 10 ms applies only to the failed endpoint, and stays.

## Adaptive leases

A fixed lease of 120 ms would turn each pause of 100 ms on a busy machine into a failover. The holder
therefore requests four times the worst renewal delay of the last 10 s, between 120 and 300 ms, and 300 ms
in its first 3 s. A sudden first pause above 100 ms can still cause a failover. A pause of all machines
does not, since the candidate times its share of the lease afterwards. Renewals now leave every 20 ms instead of 50.

Shortening is the dangerous direction: a candidate times the lease that the member reports, while the holder
might count an older, longer grant. The duration is therefore part of the confirmer binding. A change raises
its version, the holder discards its grants, and a member keeps the highest version. Without the discard, the
simulator gets a stale read (`bug_keep_grants_of_longer_lease`). A restarted member has forgotten the version,
so claims that were queued before a reconnection are dropped. `spec/leases.pml` still has one duration.

## A paused controller

The test that pauses a primary for 10 s began to fail. The paused node was also the controller, and ran one
step before it learned that it was deposed. Its own node had never looked unreachable to it, so it took the
shard back. No answer was wrong. A controller now skips a step that is more than one interval late.

## A node that pauses repeatedly

A data node that stopped for 0.7 s every 2 s made [other sites' clients](site-address-figures.md) wait 360 ms each time, which exceeds GLIDE's timeout.
The tests had only pauses that a longer lease survives, and pauses after which the node counts as unreachable.

- **The lease grew for nothing.** No lease outlasts 0.7 s, so the longest one only delayed the next failover. A delay of `lease_duration` or more now lengthens no lease,
  and withdraws what it had added while it grew. A shorter pause still does, because there the longer lease avoids an election.
- **The shards returned at once,** because a node counts as failed only after 1.2 s of silence. A node now reports that its lease thread has stopped for a lease,
  and gets nothing back for `spread_primaries_after`. The controller cannot infer this from elections, since a replica's pauses cause none.

The first version let the lease thread record the pause when it resumed. On a busy machine the control thread resumed first, in one of six pauses, and a shard returned
5 ms later. The reader now also checks whether the lease thread is overdue.
