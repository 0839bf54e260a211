# A returning member outranked the log that had replaced its own

Found by an independent model tester of the log and forced recovery.

## Symptom

After a forced recovery or a revert, the missing member returned with a higher epoch. The two intact members quarantined 100
acknowledged writes, and a replica read 'new', 'discarded' and 'new'.

## Cause

Each restart of the data nodes without a member skips up to 101,000 epochs at random. A recovery skipped only one such gap, so a
member that had seen several was ahead of it, and did not count as obsolete. A copy also chose a snapshot by its LSN alone, even from an obsolete member.

## Fix

An election that skips epochs starts from the wall clock in units of 10 µs, if that is higher, and skips at most 11,000 more. The bits above the
clock's 47 count the forced recoveries. A first version added only 2^32 to a clock in microseconds, and a model reviewer overruled that recovery with
one clock that had been two hours ahead. A copy downloads only from members whose status shows a usable snapshot. A log node orders
snapshots by position, and refuses one of an epoch that precedes its own commits, which a copy that missed a recovery could upload.

## Tests

`UnwitnessedLoss.ElectionAfterRevertOutranksEpochsOfMissingMember` and `LostCommit.ForcedRecoveryOutranksEpochFromWrongClock`;
`StorageTest.SnapshotsAreOrderedByEpochBeforeLsn`; the scripts
`returning_member_overrules_forced_recovery`, `wrong_clock_epoch_overrules_forced_recovery`, `returning_holder_overrules_writes_after_revert` and `replica_serves_discarded_log_after_forced_recovery`.

## Cost

Epochs have 13 digits or more after such an election, also in `CLUSTER NODES`. They stay below 2^53 for 63 forced recoveries. The wall clock still orders
two branches with equally many forced recoveries.
