# A forced recovery discards only what the operator was shown

## Problem

`test_forced_recovery_saves_replica_on_last_member` failed once. Two members were wiped, the third was intact and
reachable, and `force-recover` listed it with its LSN. The system shard then restarted from LSN 1, and the intact member
quarantined the cluster map.

A forced election used the members whose *status* the copy held at that instant, and marked the others as obsolete.
A status is missing for many reasons besides a lost node: a candidate that gives up drops all three and asks again,
a failed feed drops one, and so does any reconnection. A forced copy also campaigns without a delay. Two empty
members that answered a millisecond sooner therefore won. `ForcedRecovery.WaitsForIntactMemberThatReportsLastAfterAbandonedCandidacy`
reproduces that deterministically.

The random simulator runs had missed it because they turn every data check off once two disks are wiped.

## Options

| Option | Outcome |
|---|---|
| Wait a second for the third status | A paused or restarting member outlasts any fixed delay |
| Never force with two empty members | Fixes the example only: a stale member and an empty one still beat a current one |
| Wait for every node whose connection is open | Necessary, but a member that restarts between the listing and the election is still discarded |
| The request names the members that the operator saw as reachable | Chosen, together with the previous rule |

The tool passes those names in `KEELKV FORCE-RECOVER`. A node that is connected at any time during the request joins them.
If one does not report, the request expires after 10 s and changes nothing, and the next run lists that member as unreachable.
A 0.2.0 data node ignores the names.

## A sibling

The permission lasted 10 s even if another copy won an ordinary election meanwhile, and without limit while the copy
waited for a snapshot. A second failure in that time was then forced although nobody had been asked. The request now
ends when the copy has applied a record of a live leader's epoch.

## An epoch that only copies remembered

One of 2,000 new seeds left two copies on lost records for good. A candidate had won epoch 71530 just as two members were wiped, and
those copies had heard of it. The forced recovery then chose epoch 68091. A copy recognizes no leader below the highest epoch that it knows, so they never rebuilt.

Letting a copy forget the epoch would not have been enough, because routes never go back to a lower epoch either. A copy now names that epoch in its `Watch`,
members pass it on, and a candidate or leader goes above it.
