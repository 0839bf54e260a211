# Committed records that the members have lost

## The problem

With site c down, a counter was raised from 1 to 101 on sites a and b. Both stopped, the disk and shared
memory of b were reverted, and b and c started. They elected a primary with the counter at 1. When a
returned it dropped the 100 writes, and `cluster status` said "No problems". A wiped a with a rolled-back b
did the same, even while a replica that had applied all 101 was running.

These are two faults, and no protocol with three members survives them. But the evidence existed and
nothing read it. The tests missed it because the simulator either kept to one lost disk, or switched its
checker off before it exceeded that.

Rereading the assumptions showed that a reverted machine could also lose a write as the *only* fault.

## Evidence that blocks an election

A candidate compares the log that it would adopt with its own applied position and with each promiser's
latest known commit: its commit LSN, its snapshot, and what a leader or a copy has told it.

| Question | Options | Choice |
|---|---|---|
| How does one copy's evidence reach another candidate? | The status exchange between data nodes; the members | The members. Every `Watch` carries the applied position, and failover keeps depending on the log alone. |
| Is it durable? | In memory; in the acceptor's state | Durable. Restarting things is the first reaction to a stuck shard. It is written only if it lies beyond the member's log, at most a few times a second. |
| When is it checked? | On the statuses, before the election; on the promises | On the promises. Statuses are up to a second old, so checking them could delay an ordinary failover. They are checked only after one election was lost this way. |

A forced recovery adopts a snapshot that is newer than every log. `force-recover` therefore first asks the
most recent replica for one, and in the second scenario it now loses nothing. An upload used to stop once
fewer than two sites accepted it. It now finishes on one, without trimming, so this works with two empty disks too.

## Finding a conflict

| Option | Outcome |
|---|---|
| Compare positions as appends and catch-up reads arrive | Four code paths, and blind once the other members have trimmed, which takes minutes |
| Record in the membership what an election adopted without a member | Wrong after a second election without it |
| The leader's `Lead` carries the first LSN of its last 64 epochs, and a trim keeps them | Chosen. One comparison gives the exact point of divergence. |

That needs equal positions to mean equal records, and a reverted member breaks it: b and c can win the
*same epoch number* that a and b had used. The returning member then sees no conflict and continues a log
that is not its own. Comparing checksums would need a disk read, and would not protect replicas or
backups. Instead a candidate skips 1,000 to 101,000 epochs at random if a member is disconnected and it has
seen no live leader over its current connections. The price is a large epoch number after some restarts.

A truncated tail above the commit LSN is normal after a failover, so it is not kept. Keeping it after every
such uncertain election was rejected, because a restart during a site outage would raise a false alarm.
The commit LSN used to reach the disk only with the next append, so the last write of an idle shard could
never be shown to be committed. It is now written within two ticks of 100 ms. After a forced recovery any
record that was not adopted may have been acknowledged, and is kept.

Quarantine moves the log's files to another list of the manifest in one journal record. Copying the entries
out would have needed free space and a state in which the member waits for the copy.

## A reverted machine as the only fault

| Case | Rule |
|---|---|
| A log node's restart proof is reverted with its disk | Every copy keeps the highest synced journal sequence that the node has reported, and returns it in each `Watch`. The node compares it with its own, so a reordered message cannot cause a false alarm, and takes a new incarnation. |
| The primary shares that machine, and the last commits are newer than any report | A revert breaks TCP connections. For a second after a reconnect, an election needs every connected member. |
| A reverted primary writes other records at positions that it had used before | It recognized its own committed entries by their epoch, and would have acknowledged the new writes when the old entries arrived. It now compares checksums. |

The last case was found by asking what else lives on the reverted machine. A first draft also drew the new
incarnation from the process's random generator, which a revert rewinds too; the `Watch` now supplies a nonce.

A hypervisor's generation counter was not used: it does not exist on every platform, and a process cannot
rely on reading it.

## Bugs on the way

Random faults around a reverted machine found a livelock that no scenario had. With no leader running, the
copies loaded the lost branch's snapshot, because its LSN was the highest, were told that they had
diverged, and loaded it again. A diverged copy now waits for a leader and may campaign, and a winner that
cannot continue still announces the adopted history, which makes the holder quarantine its log.

The real-process test then showed a new replica replaying the lost writes from the returning member in the
100 ms before the leader reached it. A feed now avoids a member that has missed a jump of the epoch.

A changed random draw made `ElectionWithDamagedMemberNeedsOtherLogNodesOfTwoSitesOrForce` fail. A candidacy
that waits for witnesses can last 16 s, and `force_recover()` grants 10 s without interrupting it. The test
had passed by the timing of its seed. Forcing now ends such a candidacy.

## What remains

- If no running process has seen the lost writes, the election succeeds and the report comes only when
  their holder returns. If that holder was wiped too, nothing can report them.
- Of two branches that both committed, the one with the higher epoch continues. That is usually the newer one.
- A member that quarantines its log counts as damaged until it is refilled. Two of those need `force-recover`.
- `force-recover` saved replicas of data shards only, until [a later fix](forced-recovery-skips-replica.md) added the cluster map.
- A conflict more than 64 epochs old is not recognized.
- A member that is killed within 200 ms of the last write may not know that this write committed. If it
  is the only lost one, it is dropped like any uncommitted tail.
