# A discarded branch with more forced recoveries overruled the current log

Found by an independent model tester of the log.

## Symptom

While log-c1 was down, sites a and b were recovered by force twice. A third recovery then continued from log-c1 without log-a1. When log-a1 returned,
the current members quarantined their log, and 100 acknowledged keys were missing.

## Cause

The high bits of an epoch [count the forced recoveries](epochs-of-two-branches.md). Log-a1 had a count of 2, and the recovery from log-c1 a count of 1.

## First attempt

A recovery does not raise the count if an earlier one has left out the same member, which has not returned since. A branch without a member is then at most one
ahead of that member, so a recovery from that member reaches the same count, and the wall clock orders the two.

That rule stays, but a model reviewer defeated it with one wrong clock, and with old disks, which have an old count. No count can order all branches, since a recovery cannot
know what the missing member has seen.

## Fix

Two members that follow a recovery [outvote](../docs/contributors/log-protocol.md#separate-forced-recoveries) a node with a separate branch. They repeat the recovery in an epoch
above that branch, so the existing rules quarantine its log, and the log nodes need no new message. Deleting the node's log directly was rejected: copies and
members may have stored its epochs and commits, and an outdated status could make a deposed leader delete the current log.

The simulator found two mistakes in the first version. A copy that had read the discarded branch never campaigned, because both members refused its feed as too new; it now rebuilds.
And a leader waited for the outvoted node in order to verify a restarted member.

A replica of the discarded branch also won, if its member stopped again and the operator forced a recovery. A copy now compares the last status of an unreachable member too,
and the command refuses to save it: `replica_of_discarded_recovery_is_saved`.

## Tests

`tests/simulation/recovery_conflict_test.cc` has four deliberate bugs and a run with random faults. `ForcedRecovery.OutranksRepeatedRecoveriesOfMissingMember` covers the first rule.
The scripts are `earlier_recoveries_overrule_later_recovery`, `repeated_recovery_loses_to_wrong_clock` and `recovery_from_old_disks_is_overruled`. The Spin models have no forced recovery.

## Cost

A shard waits for the operator in a tie, and if the two members have restarted and the wall clocks contradict them: `separate_recoveries_stop_shard`, an expected failure.
No rule can decide that case. Recoveries from a, from c with a wrong clock, and from a again, followed by a reboot, leave the same three disks
as recoveries from a and from c, followed by the return of log-b1's older disk. The first history needs the log of a, and the second that of c.
