# A member on a full disk dropped reported commits

Found by an independent model tester of the log and forced recovery.

## Symptom

A full member and a reverted one elected a leader that lacked acknowledged writes. It could not commit, and kept its lease for good.

## Cause

The member stored a reported commit only while it could append entries.

## Fix

It stores it whenever the journal has room, which needs no new disk space.

## Tests

`AcceptorTest.StoresReportedCommitOnFullDisk` and the script `full_member_forgets_reported_commit`.

## Cost

None.
