# A returning member outranked the log that had replaced its own

Found by an independent model tester of the log and forced recovery.

## Symptom

After a forced recovery or a revert, the missing member returned with a higher epoch. The two intact members quarantined 100
acknowledged writes, and a replica read 'new', 'discarded' and 'new'.

## Cause

Each restart of the data nodes without a member skips up to 101,000 epochs at random. A recovery skipped only one such gap, so a
member that had seen several was ahead of it, and did not count as obsolete. A copy also chose a snapshot by its LSN alone, even from an obsolete member.

## Fix

An election that skips epochs starts from the wall clock in microseconds, if that is higher. A forced one adds 2^32, which outranks
40,000 gaps without any clock. A copy downloads only from members whose status shows a usable snapshot. A log node orders
snapshots by position, and refuses one of an epoch that precedes its own commits, which a copy that missed a recovery could upload.

## Tests

`LostCommit.ElectionAfterRevertOutranksEpochsOfMissingMember` and `ForcedRecoveryOutranksEpochsOfMissingMemberWithoutClock`;
`StorageTest.SnapshotsAreOrderedByEpochBeforeLsn`; the scripts
`returning_member_overrules_forced_recovery`, `returning_holder_overrules_writes_after_revert` and `replica_serves_discarded_log_after_forced_recovery`.

## Cost

Epochs have 16 digits after such an election, also in `CLUSTER NODES`. They stay below 2^53. After an undetected revert, the order
depends on the wall clock, and is random within 72 minutes of a forced recovery.
