# A holder that returned after 64 epochs kept lost writes unreported

Found by an independent model tester of the log and forced recovery.

## Symptom

The holder counted as voting, stayed at its old LSN, and a later snapshot replaced its log. 20 writes were neither stored nor quarantined.

## Cause

A `Lead` carries 64 epochs, so an earlier position could not be judged, and counted as no conflict.

## Fix

Only an election that skips epochs can lack a commit. If the leader's history is full, and begins at least 1,000 epochs after the member's last leader,
the member quarantines its whole log. That also works after the others have trimmed.

A first attempt did so for any history that began too late. The simulator found that a reset to a snapshot shortens a history, and that
the needless quarantine then left two members damaged.

## Tests

`UnwitnessedLoss.MemberQuarantinesCommitsThatAreOlderThanHistoryOfLeader` and the script `old_holder_is_not_quarantined_after_64_epochs`.

## Cost

A member that has missed over 64 elections, one of which skipped epochs, reports a quarantined log even if nothing was lost.
