# Reboots after a shard's removal left a gap in the archive

**Found by** an independent model tester of the operator's tools.

**Symptom.** A shard was removed, and two log machines rebooted, one at a time, before the backup's next two rounds. The times since its last round became unrestorable.

**Cause.** The backup read only voting members. A rebooted member votes again once a leader has caught it up, and a removed shard has no leader.

**Fix.** For a removed shard, the answers of all three sites replace two votes. Each committed entry is on one of them, as for any log, so the highest position has them all.
Two sites must have reached its epoch, which excludes empty disks and discarded histories.

**Limit.** With one site down, a rebooted member and one other cannot show that they have the last entries. The log is held for 60 s after the removal, and the gap is then reported.

**Test.** `backup/removed_shard_leaves_archive_gap`.
