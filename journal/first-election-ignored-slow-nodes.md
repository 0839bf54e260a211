# A new copy's election ignored a running holder

Found by an independent model tester of the log and forced recovery.

## Symptom

After a restart of the data nodes, a reverted member and a lagging or former one elected an old log. The node that held the 100 lost
keys was running, 30 ms away.

## Cause

The first two promises won. The seeds were dropped as soon as two members looked intact, and one silent site of witnesses was tolerated at once.

## Fix

Until a copy has seen a leader, it watches all its seeds. It waits up to 1 s for their statuses, and up to 1 s for every connected member's promise.
Counting the commits of every status instead was rejected, because a returning obsolete holder would block elections.
The second timeout was itself a bug, and [a rule without one](election-outlasts-stalled-holder.md) has replaced it.

## Tests

`LostCommit.FirstElectionWaitsFor*`, and the scripts `election_ignores_running_holder_after_revert` and `former_member_and_*`.

## Cost

The first election after all copies of a shard have restarted takes up to 1 s longer if a log node is down.
