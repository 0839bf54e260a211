# The log protocol

[docs/contributors/log-protocol.md](../docs/contributors/log-protocol.md) describes the result. Except where figures are given,
the options here were compared on paper.

## How a lagging member catches up

| Option | Outcome |
|---|---|
| The leader reads from one member and forwards to the other | Rejected: a refill of many gigabytes would pass through a primary's worker |
| Members exchange any part of their logs, with epoch histories to find the divergence | Rejected: a second way to truncate, with its own fencing |
| The leader holds everything uncommitted; members read only *committed* entries from each other | Chosen. Committed entries need no fencing, and both paths end in one function, `Acceptor::store_entries`. |

A first sketch let a member take any committed entry or snapshot from a peer. That is wrong for a member
that still follows a deposed leader: an entry that a later leader committed can contradict the log that
it is acknowledging. Catch-up therefore stops at the commit LSN that the member's own leader announced.
That bound later caused a deadlock; see [simulator.md](simulator.md).

The first version answered each request with one read of the storage. For recent entries that is one
cache chunk of 128 KiB, not the 1 MiB that was asked for, and so 128 KiB per round trip. On separate
machines, two shards whose member was far behind on an overloaded machine, with round trips of 20 to 100 ms,
were unavailable for 22 s and 100 s after another site froze. A peer now answers with a stream of up to
8 MiB. That run has not been repeated; `LogScenario.CatchUpReadsManyChunksPerRoundTrip` covers the change.

## How a replica learns that there is no leader

The starting design had a candidate first ask the members for their epochs and leases. Here every copy
watches all three members, which push their status when a lease expires or is released. The asking
round trip is gone from each failover, and so is polling. A stale status is harmless, because `Prepare`
is checked again by each member.

## Where leases are renewed

The starting design put renewals on appends, plus heartbeats. A renewal must not wait for a long script,
so a separate thread was needed anyway. With it, renewals on appends add nothing, and they would queue
behind bulk data exactly when the node is overloaded. Appends carry none. The worker sends a renewal of
its own only when a reply is waiting for one, which is also all that quorum reads need.

## Incarnations

An empty disk cannot count its restarts, so incarnations are random, and their order comes from the
epoch that installed them. Three wrong versions were found by working through schedules before the code
ran, or while reading a simulator trace:

1. **Checking the candidate's proposed members against the acceptor's.** A candidate that reinstalls all
   three members with a high epoch passes that check for ever, and can collect its promises across two
   successive disk losses. `Prepare` now also carries the membership that the candidate *knew*.
2. **Letting a reconfiguration keep any lease claim of the same proposer.** If another leader came in
   between, the reconfiguration's promise would renew the lease of the old epoch. An acceptor now grants only for
   epochs since it last promised to anyone else.
3. **Ordering members by generation alone.** A node that was moved away keeps a stale log that looks
   intact. A stale candidate could reinstall it with a higher generation, after which it would count as
   undamaged in an election by all three. A move now outranks any generation.

The starting design kept a leader's memory across a reconfiguration only if every promiser's previous epoch was its
own. That would demote a healthy primary whenever a stray candidate had obtained one promise. The rule
here is that no promiser has a *record* of a later epoch, which is enough: a leader without a committed
epoch record has served nothing.

## Creating a log

Repeating a half-finished creation with fresh incarnations can give two memberships of generation 0, and
with them two winners of epoch 1. The creator therefore reuses the membership of any node that has the
log, and otherwise needs two equal rounds of answers.

## Former members that form a quorum

The last known way to lose data was found by reasoning. Member `b1` is down while the log moves to `b2`,
and then `c1` moves to `c2`. Later `c1` is wiped, and with it its tombstone; `a1` is rolled back and
rebooted; `b1` returns. The three look like the first membership with one damaged member, and elect.
Only one *current* member has lost data, so the promises cover this case. The simulator reproduced it at
the first attempt (`FormerMembersElectNobodyWhileCurrentOnesAreUnreachable`: "lsn 5967 of epoch 2 differs
from the committed one of epoch 1"). Random seeds had missed it because every former member returns, and
gets its tombstone, within seconds. The Spin model has no moves.

No rule among those three can help: they are in exactly the state of a log that never moved.

| Option | Outcome |
|---|---|
| Document it as an assumption | What 0.1.0 did. Wiping a retired node is routine, so it is a poor one. |
| Never count a damaged member | A power loss everywhere plus one dead disk would need `force-recover`, in every cluster |
| Refuse a move until the last former member has its tombstone | A dead node would block all repairs of its logs |
| Keep the membership in the cluster map | The map is a log with the same problem, and failover must not wait for it |
| Ask the other log nodes, only when the quorum depends on a damaged member | Chosen |

Every superseded membership has two nodes that promised for the move. Both must forget it: two wiped
disks give no quorum, two invisible rollbacks are outside the fault model, so one is visibly damaged. Once
all log nodes of two sites have answered, two members of any later membership have, and one of them is
intact. The question is the `Prepare` itself, which a witness refuses with its status. That needs no new
message, and the answer is newer than the incarnations that the `Prepare` names.

The cost: a log with one damaged and one rebooted member waits if two sites each have another dead log
node. With one log node per site nothing changes. A data node knows the log nodes of its configuration
file and of its cluster map; a move to nodes that neither lists remains an assumption.
Witnesses were [later](independent-check.md#bug-two-rolled-back-disks-revived-an-old-membership) extended to two invisible rollbacks.

## A leader that did not step down

One run with full disks seemed to show a leader that missed `kCommitStallTimeout`. Its logs were not kept.
On a real cluster with three full disks the timeout fired five times out of five, 5.1 s after the election.
Each time the controller handed the shard back to the same node within 0.1 to 0.4 s, so a look at
`cluster status` shows the same primary. That is the likely explanation. Reading the timer found two real
ways to miss it, both reproduced in scenario tests:

- A learner's acknowledgements counted as progress, and so did a member's that was behind the learner.
- During a reconfiguration, new records stay in the open entry, and only sealed entries counted as waiting. Reconfigurations
  that timed out followed each other without a gap.

## What remains

A member move uses up the shard's redundancy for a few milliseconds, between the promises and the new
member's sync. If a second site becomes unreachable exactly then, the shard waits for it to return. Nothing is lost.
[member-moves.md](member-moves.md) shows that this window was a second long, and closes it.
