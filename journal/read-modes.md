# Read modes: lease, confirmed and quorum

The interval between confirmations was later removed ([commit-path.md](commit-path.md)), and [stopped-log-clock.md](stopped-log-clock.md) adds another way for a lease to end.

## Problem

A primary may answer a read only if no other primary had served when the read arrived. The first default
was a lease on the primary's own clock. A hypervisor that suspends a guest can stop that clock. With a
preloaded library that does the same, a primary that was paused, isolated and replaced answered `GET` with
the old value (`tests/fault/test_stopped_clocks.py`).

Earlier tests missed it because SIGSTOP leaves the clock running, simulated clocks only drifted, and the
Spin model assumed that a grant ends for its holder first.

**Quorum reads had the same fault,** although the manual said that they need no clock. They counted the
lease as zero and released a read if `execution time <= send time of a granted renewal`. On a clock that
stands still, a renewal from before the election has the same time as a read after it. The test got the
old value from 9d4fcc2 in that mode too. Reads and requests are now ordered by a counter, `ReadRound`.

## Options

| Option | Cost per read | Outcome |
|---|---|---|
| Lease on the own clock | None | Stays as `lease` |
| Compare the elapsed-time clock with the wall clock | None | Rejected unbuilt: a suspension stops both |
| Quorum round | A round trip between sites | Stays as `quorum`, and is the fallback |
| Lease that must also hold on the clock of the site's log member | A round trip inside the site | The default, `confirmed` |

## From the sketch to the protocol

The first sketch had the confirmer sync a revocation of an epoch, and the candidate time a full lease.
Writing `spec/leases.pml` changed it in five places. Each counterexample is now a mutation of that model.

| Sketch | Problem | Now |
|---|---|---|
| A quorum round "counts the lease as zero" | The stopped clock above (`BUG_ORDER_ROUNDS_BY_TIME`) | Round numbers |
| The candidate is the second machine | With a log node and a data node on one machine, one clock that jumps twice ends the grant and the candidate's timer. If the third member's lease had lapsed, the old primary still counts that grant and its confirmer's (`BUG_TIME_LAPSE_ON_GRANTOR_MACHINE`). | The candidate times that member on another member's clock, with confirmation requests |
| It times a full lease since it saw the last renewal number | It would start when the member reports the expiry, which doubles a failover. Telling all watchers of every renewal would triple the idle lease traffic. | The member reports after a third of the lease, the candidate times two thirds, and the holder counts 60% instead of 90%. Running out only costs a quorum round. |
| The confirmer revokes an epoch, and syncs that | It needs a stored field, a sync before the election and a look-up per shard in each confirmation. Without the sync, a restarted confirmer confirms while its revocation is still on the way (`BUG_REUSE_CONFIRMER_ID`). | A grant is bound to one connection to one run of the confirmer. A closed connection can never answer again, so nothing is stored. |
| An epoch declares its confirmer | A primary that reconnects would need a new epoch. With a binding per renewal, a late renewal could bring a revoked binding back (`BUG_ACCEPT_OLDER_CONFIRMER`). | Bindings have a version, and a member keeps the highest |

Since the confirmer only reads its clock, it need not vote, and sending a `Prepare` needs no fallback. A
leader discards its grants when it wins a new epoch, and a member unbinds the lease when it promises one.

The model first had the candidate observe renewal numbers at any time: 14 M states for a single renewal.
Starting its timer at the earliest possible moment covers those cases, with 1.8 M states for two renewals.

## What the simulator showed

- Three deliberate bugs went unnoticed at first. The winner's `Lead` reached the old primary's own site,
  which told it within a millisecond. A stale read needs the clock fault *and* a partition, so
  `LeaseFaults` injects them together. Random runs find lease reads stale within about 300 seeds.
- A candidate forgot a revocation when it lost an election and the confirmer had become unreachable. It
  now keeps it.
- A candidate waited 100 ms for a commit that only the dead primary's site had learned, and all ranks then
  campaigned at the same instant. The lease had hidden that wait. It now waits only for what its own feed
  can deliver.
- A test of forced recovery failed twice in 13 runs, and the simulator reproduced a cause: the preferred
  copy took the promises again after each of its timeouts. A forced copy now skips its rank delay.

## Containers with their own boot ID

A confirmer counts only if it runs on another machine, and a machine was identified by its kernel's boot ID. LXC and systemd-nspawn
mount a random ID over that file in each container. A data node and its confirmer on one suspended host then counted as two clocks,
and a read was stale. The same ID decides the votes for the shard's time, who may time a lapsed lease, and whether a copy can vouch
for a rebooted member. No test used the default: a local cluster names each node's machine.

| Option | Outcome |
|---|---|
| The boot time in `/proc/stat` | Rejected. Time namespaces and lxcfs change it, and so does a step of the wall clock. |
| The creation time of the kernel's anonymous inode | Rejected. It is not documented, and during an upgrade an old and a new node on one machine would compute different IDs. |
| Require `machine` | Rejected. Working configurations would stop working. |
| Trust the ID only if `fstatfs` shows that procfs supplies it | Chosen |

A node whose ID is hidden gets a *site-wide* ID, and assumes that it shares its clocks with every node of its site. Its reads are then
confirmed across sites, and it logs that setting `machine` avoids this. Guests of one hypervisor have kernels of their own, and nothing
inside them shows that they can be suspended together. Only `machine` or quorum reads cover that case.

## Measurements

`bench/variants.py --seconds 5` on an idle 32-vCPU guest, three alternating runs, 1 ms each way between
sites. Each cell has the three runs. Times are in milliseconds, cores are those of data and log nodes, and
steal is the cores that the host withheld.

| Load | Mode | Read p50 | Clean read p99 | Write p50 | Write p99 | Cores | Steal |
|---|---|---|---|---|---|---|---|
| One connection | Lease | 0.05, 0.05, 0.06 | 0.12, 0.13, 0.15 | 2.62, 2.65, 2.75 | 2.9, 3.0, 3.1 | 0.3, 0.3, 0.4 | 0 |
| | Confirmed | 0.16, 0.16, 0.16 | 0.27, 0.29, 0.29 | 2.65, 2.69, 2.82 | 2.9, 3.0, 3.2 | 0.4, 0.3, 0.4 | 0 |
| | Quorum | 2.26, 2.26, 2.33 | 2.42, 2.36, 2.52 | 2.69, 2.69, 2.88 | 3.0, 3.0, 3.2 | 0.3, 0.3, 0.3 | 0 |
| 168,000/s, unpipelined | Lease | 0.10, 0.09, 0.11 | 0.76, 0.46, 1.23 | 2.92, 2.88, 3.21 | 5.3, 5.2, 7.7 | 7.9, 7.4, 8.0 | 0.1, 0, 0.7 |
| | Confirmed | 0.31, 0.29, 0.33 | 1.02, 0.79, 1.59 | 2.92, 2.92, 3.11 | 5.2, 4.9, 6.1 | 8.7, 9.0, 9.2 | 0.1, 0, 0.2 |
| | Quorum | 2.39, 2.42, 2.79 | 4.03, 4.26, 8.52 | 3.15, 3.18, 4.65 | 6.0, 6.0, 12.6 | 12.2, 12.1, 10.2 | 0.1, 0.4, 3.5 |

Confirmation adds 0.11 ms to a lone read and 0.21 ms under unpipelined load, within the aim of 0.25 ms. It
takes 10 to 22% more CPU there, which misses the aim of 10%.

### The peak, and the early request

At 1.8 M operations/s on 64 shards, the results follow the steal more than the mode, and decide nothing.
In a long batch the request leaves after the first 32 commands; "late" sends it after the batch instead.

| Threads | Variant | Clean read p99 | Write p99 | Cores | Steal |
|---|---|---|---|---|---|
| Unpinned | Lease | 5.5, 9.6, 5.3 | 10.4, 17.6, 10.5 | 14.2, 12.7, 13.8 | 1.2, 4.8, 1.5 |
| | Confirmed, no interval | 8.3, 8.8, 6.0 | 14.0, 14.9, 10.1 | 13.4, 13.5, 14.5 | 3.6, 3.6, 1.0 |
| | Confirmed, 200 us | 9.0, 8.1, 5.6 | 14.8, 13.4, 9.3 | 13.1, 13.6, 14.5 | 4.2, 3.3, 0.5 |
| Pinned | Lease | 3,322, 32, 17 | 3,389, 91, 35 | 5.4, 9.5, 10.2 | 13.7, 9.7, 7.8 |
| | Confirmed | 10.4, 15.9, 6.8 | 36, 28, 16 | 12.8, 11.3, 14.0 | 4.2, 6.4, 1.9 |
| | Confirmed, late | 4.9, 20.7, 5.9 | 9.3, 35, 13 | 14.8, 10.6, 14.3 | 0.7, 7.4, 1.3 |
| | Quorum | 5.2, 6.8, 5.1 | 7.3, 16.5, 6.8 | 15.5, 14.9, 15.4 | 0.2, 1.3, 0.1 |

The unpinned runs with the least steal suggest 2 to 5% more CPU than with leases. The early request should
save a reply one iteration of the worker, but these runs show no gain from it.

### Pacing

One request is in flight per worker. `log.min_confirmation_interval` also spaces those that share no write
with an append. These runs at 168,000/s had unpinned threads and more steal, so compare only within them:

| Variant | Read p50 | Cores | Steal |
|---|---|---|---|
| Lease | 0.36, 0.34, 0.27 | 9.0, 9.8, 9.7 | 3.2, 2.2, 0.8 |
| Confirmed, no interval | 0.48, 0.79, 0.52 | 11.0, 10.6, 10.8 | 0.7, 2.7, 0.9 |
| Confirmed, 200 us | 0.55, 1.56, 0.52 | 10.3, 9.2, 9.9 | 0.8, 6.1, 0.6 |

200 us saves about 0.8 cores, and uses up the whole 0.25 ms. The default is 150 us.

## Failover time

With revocation, a crash costs under 30 ms in the simulator, of which 15 ms is the successor's rank delay.
On real processes at the peak, the clients' longest write gap after SIGKILL was 84, 129 and 113 ms, which
misses the target of 50 ms. That time has not been traced. It includes the kernel's teardown of the
process before its sockets close, and the clients' search for the new primaries.

In the simulator, where time is exact, a silent site costs under 340 ms (the lease of 300 ms, one rank
delay and an election) and a handover under 15 ms. On real processes, with 512 shards on the shared machine,
the 171 or so elections after a site's isolation finished between 316 and 410 ms after it.

`bench/log_protocol.py promotion` resumes a paused replica that is the only copy left, and times its first
acknowledged write. In three runs that took 22-24 ms when it was current, and 90-175 ms when it was 200,000
records behind.
