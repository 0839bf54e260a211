# A log node voted with an earlier directory

Found by an independent model tester of the log and forced recovery.

## Symptom

A node ran on a copy of its directory, and later on the first path again. That start was `proven`, and 100 acknowledged keys were lost.

## Cause

The proof's name includes the path, so the first path's proof stayed valid.

## Fix

A proof also holds a checksum of the cluster's ID and the node's name. A node clears every other proof with its checksum, so a return to
an earlier directory is `unproven`. Removing the path from the name would have made each upgrade a reboot.

## Tests

`RestartProofTest.OnlyTheLatestDirectoryOfANodeKeepsItsProof`, `ClusterIdentity.EarlierDirectoryOfNodeLosesItsRestartProof` with a deliberate bug, and the script `earlier_directory_votes_with_stale_proof`.

## Cost

One scan of `/dev/shm` for each boot and directory. The proof grows by 8 bytes, which 0.3 ignores.
