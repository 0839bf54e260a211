# `status` called the only holder of a write safe to restart

Found by an independent model tester.

**Symptom.** After the loss of two log disks, `status` said `SAFE TO RESTART yes` for the only data node with an acknowledged write. After its restart, `force-recover` returned the old value.

**Cause.** The check asked only for another copy, however old.

**Fix.** A data node is safe only while the system shard and each of its shards has a primary, and two voting members without damaged files.
Comparing the copy's position with the members' was rejected: their reports are up to a second old, so every busy shard would look unsaved. Asking for another copy at the same position would call each of two holders safe.

**Cost.** No data node is safe during an election, or while one member is down and another has a damaged file.

**Tests.** `log/safe_restart_discards_only_copy_of_write`, and `Diagnosis.DataNodeIsUnsafeToRestartWhileLogNodesMayLackItsWrites`.

## A replica at the position of a corrupt snapshot

`force-recover` took such a replica as saved. The two empty members could never copy the snapshot, so the shard stayed down, and the data was only in memory.
`find_unsaved_replica()` now ignores a corrupt snapshot. `log/forced_recovery_skips_replica_of_corrupt_snapshot` failed before that for both a shard and the cluster map.

The cluster map in memory was thought to be unsaved too. That was an outdated line of [lost-commits.md](lost-commits.md): [an earlier fix](forced-recovery-skips-replica.md) saves it, and `log/forced_recovery_rolls_back_cluster_map` tests that.
