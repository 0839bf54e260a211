# A log node acknowledged writes into deleted files

Found by an independent model tester of the log and forced recovery.

## Symptom

The files of a running log node were deleted. It kept acknowledging, and a later tolerated fault lost 100 keys.

## Cause

The journal and the manifests are opened once, and writes to an unlinked file succeed.

## Fix

A thread compares the device, inode and size of those three paths every 250 ms. On a difference the node exits, and its next start is `damaged`.

## Tests

`OpenFileMonitorTest.*` and the script `log_node_acknowledges_into_deleted_journal`.

## Cost

Twelve `stat` calls a second.
