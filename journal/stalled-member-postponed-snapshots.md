# A stalled log disk postponed snapshots

Found by an independent model tester of the log and forced recovery.

## Symptom

With one stalled disk, no snapshot came at 38 MB of log, although `min_log_size` was 8 MiB.

## Cause

The estimate scaled the healthy members' size by the stalled member's start.

## Fix

The size after the newest snapshot is estimated from each member's own start, end and size.

## Tests

`LogScenario.SizeAfterSnapshotIgnoresStalledAndUntrimmedMembers` and the script `stalled_log_disk_postpones_snapshots`.

## Cost

None.
