# A starting copy served an empty state

Found by an independent model tester that checked recorded histories.

## Symptom

After a site's machine was replaced, `READONLY` reads on the new copy returned nil for acknowledged keys, for one round trip.

## Cause

The empty member in the copy's own site reported first. The copy had reached that member's commit LSN, 0, and so counted as caught up.

## Fix

A copy is caught up only with the statuses of two members that are not damaged, or of one after 1 s.

## Tests

`LostCommit.StartingCopyDoesNotCatchUpWithEmptyMember` and the script `restarted_copy_serves_empty_state`.

## Cost

A copy that reaches one intact member serves up to 2 s later, and one that reaches only damaged members does not serve.
