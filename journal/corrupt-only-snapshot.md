# A corrupt snapshot blocked the rebuild from three complete logs

Found by an independent model tester of the log and forced recovery.

## Symptom

A snapshot had reached one site and was corrupted there. After a restart, no copy could load.

## Cause

A member reported its snapshot even if it knew it to be corrupt, and copies insisted on the newest one.

## Fix

The status says whether the snapshot is corrupt. A copy ignores it if a member's log continues an intact snapshot, or starts at LSN 0.
The system log also stops waiting for a snapshot that no member has any more.

## Tests

`SnapshotRecovery.CopiesReplayLogIfOnlySnapshotIsCorrupt` with a deliberate bug, and the script `corrupt_single_site_snapshot_blocks_rebuild`.

## Cost

One field of the status.
