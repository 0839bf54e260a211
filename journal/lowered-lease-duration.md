# Lowering the lease duration allowed a stale read

Found by an independent model tester of the documented limits.

## Symptom

During a rolling restart from 10 s to 300 ms, a primary that was cut off answered stale reads for 5 s.

## Cause

A restarted log node waited out its new `lease_duration`, not the one that it had granted.

## Fix

The manifest stores the longest duration that the node may have granted. Until that has passed after a start, each lease lasts that long,
because a renewal must not shorten a lease on which its holder still relies.

## Tests

`LeaseRule.PreventsStaleRead/bug_forget_longer_lease`, `StorageTest.LongerLeaseIsRememberedUntilItHasExpired` and the script `lowered_lease_duration_allows_stale_read`.

## Cost

One field of the manifest. A duration that release 0.3 granted is unknown, so do not lower it in the restart that upgrades a node.
