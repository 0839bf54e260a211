# A discarded branch with more forced recoveries overruled the current log

Found by an independent model tester of the log.

## Symptom

While log-c1 was down, sites a and b were recovered by force twice. A third recovery then continued from log-c1 without log-a1. When log-a1 returned,
the current members quarantined their log, and 100 acknowledged keys were missing.

## Cause

The high bits of an epoch [count the forced recoveries](epochs-of-two-branches.md). Log-a1 had a count of 2, and the recovery from log-c1 a count of 1.

## Fix

A recovery does not raise the count if an earlier one has left out the same member, which has not returned since. A branch without a member is then at most one
ahead of that member, so a recovery from that member reaches the same count, and the wall clock orders the two.

## Tests

`ForcedRecovery.OutranksRepeatedRecoveriesOfMissingMember`, with `bug_count_repeated_recovery`, and the script `earlier_recoveries_overrule_later_recovery`.

## Cost

Two branches that were both recovered by force now always depend on the wall clocks of their candidates. In `repeated_recovery_loses_to_wrong_clock`, a model reviewer lost
writes that the earlier rule kept. The new rule stays, because that takes a wrong clock in addition to three recoveries.

## What remains

The same reviewer's `recovery_from_old_disks_is_overruled` defeats both rules, because old disks have an old count. No count can order all branches, since a recovery cannot
know what the missing member has seen. Both scripts are expected failures.

Two members that follow a recovery could instead outvote the member that it has left out, whatever its epoch. That has not been tried. A starting copy would also have to
read nothing before two members have answered, because a commit that it reports from the discarded branch blocks every election.
