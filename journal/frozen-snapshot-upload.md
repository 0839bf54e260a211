# A frozen upload kept the next snapshot from fitting

Found by an independent model tester of the log and forced recovery.

## Symptom

A replica froze late in an upload. The next snapshot failed for lack of space, and the full disks refused writes.

## Cause

The abandoned file stayed for 5 minutes. An idle download kept a replaced snapshot as long.

## Fix

While space is low, a log node closes an upload that has been silent for 3 s if another one of the shard is running, and a download after 30 s.

## Tests

`TwoIncomingSnapshots.StalledOneIsSupersededOnlyByARunningOne` and the script `frozen_snapshot_upload_blocks_trimming`.

## Cost

None.
