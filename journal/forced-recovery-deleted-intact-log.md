# A returning member deleted the only intact log

Found by an independent model tester of the log.

## Symptom

Log-b1 was wiped, a segment of log-a1 was corrupt, and log-c1 was down. A forced recovery won its election, but could not refill log-b1. Log-c1 then
started and deleted its log, which had the only intact copy of a record.

## Cause

A member that has missed a forced recovery discarded its log at the first `Lead`. It quarantined the log only if the leader's history lacked some of it.

## Fix

If the leader's history contains the whole log, the member keeps it, and counts as damaged until it has caught up. The other members repair their files from it.

## Tests

`ForcedRecovery.ReturningMemberKeepsAdoptedLog`, with `bug_delete_adopted_log`, and the script `forced_recovery_deletes_only_intact_log`.

## Cost

None. Such a member also catches up sooner.
