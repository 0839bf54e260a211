# A promise for a failed move kept a member out for good

Found by the simulator, in seed 16655516 of `UnreachableSiteFaults.ReleasedRecordsCommit`.

## Symptom

The shard continued on two members, and the third never followed the leader again.

## Cause

That member was excluded, and had promised a failed candidate a higher epoch with the members of a failed move. The leader planned its
reconfiguration with those members. That would have bypassed a remaining member, which only a tie-breaker may do, so it never started.

## Fix

A leader keeps watching its own members, and plans with them if the reported ones cannot elect it. Its next `Lead` overrules the promise.

## Tests

`ExclusionRule.LeaderReadmitsMemberThatHasPromisedFailedMove`.

## Cost

None.
