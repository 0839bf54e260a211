# Slow gateways and slow log disks

## Problem

A data node that ran a tenth of the time lost its primaries ([gray-failures.md](gray-failures.md)), but stayed its site's gateway. That site's writes
took 150 to 350 ms for as long as the fault lasted, while `status` was clean and `/ready` succeeded. Two log disks that took 100 ms for each write
were not reported either: both members kept up, so neither was [lagging](lagging-members.md).

## Who decides that a node is slow

All nodes must name the same gateway, or two of them redirect a client to each other.

| Option | Objection |
|---|---|
| Rank gateways by the observers' `slow_copies` | Only observers have them, each with its own history. They also count a slow log node against a healthy data node. |
| The controller writes it to the cluster map | The controller may be on the slow node, and each change costs a commit. |
| **The node decides, and announces it as it does a shutdown** | Chosen. A node that does not run at all is already handled as unreachable. |

The node compares its fastest path to a log node with those of the nodes that share its first shard. One that is no observer has only old figures of the others,
with which noise on all machines would look like its own fault. So it asks them for their status once its own delay is high, and decides a tick later.

The margin is 15 ms in the typical delay, where a primary moves at 8 ms, because the clients of a remote gateway pay for another round trip. Release 0.4 ignores the
announcement, so gateways move only from cluster version 4 on.

The first test delayed the node in the relay, and nothing moved. The relay delays only traffic between sites, and that result is intended: the site's clients would cross the same link.

## Disks

A log node reports the lowest of its last six one-second means of a journal write. It is compared only with the other members of the same log, which store the same entries.
A comparison with all log nodes would take an idle spare for a healthy disk under every bulk load. A single slow disk is replaced too, since otherwise the second of two would stay once the first had moved.

## Results

`bench/slow_node.py`, one run each. **These are noisy:** the load average was 90 to 115 on 32 cores, and the write p99 before the fault was 25 to 32 ms instead of 3.

| | Write p99 after 10 s | Recovery | `status` |
|---|---|---|---|
| 0.4.0 | 189 ms | None | Clean |
| Now | 26 ms | 2.25 s | Names the node |

On an idle machine, the site's writes keep one more round trip between sites. A second copy within the site would avoid it, but there is none.

**Tests.** `SlowNodeTest.*`, `SlowDisk.*`, `tests/fault/test_slow_nodes.py`.

**Not detected.** A node whose workers are starved while its lease thread runs on time, and a slow node whose site has no log node that answers it.

## On an idle machine

Three alternating runs of `bench/slow_node.py` on a 32-vCPU EPYC guest without steal, at 90192ce0. One data node runs a tenth of the time. No request failed.

| Write p99 of that site's clients | Before the fault | In its second half | In the worst 0.25 s of that half | `status` |
|---|---|---|---|---|
| 0.4.0 | 3.0 ms | 93 ms in each run | 94 ms | No problem |
| Now | 3.0-3.1 ms | 4.8 ms in each run | 6.0, 7.2, 7.3 ms | Names the node |

That is 1.56 to 1.59 times the undisturbed figure, so **the target of 1.5 is missed**. The site has one data node, so its clients move to another site and pay a further round trip of 2 ms. A site with a second data node was not measured.
