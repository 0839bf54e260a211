# Upgrading the backup process left a gap in the archive

[version-floor.md](version-floor.md) supersedes the parts about writing for, or running beside, release 0.3, and removed or replaced their tests.

**Found by** an independent model tester of upgrades, who saw one gap of 8 ms after a shard's removal.

**Symptom.** A shard was removed around the time at which the backup of 0.3.0 was replaced. The times between its last round and the recorded removal were not restorable.

**Cause.** A backup of 0.3.0 releases its trim hold on SIGTERM, so the log nodes deleted the removed shard's log before the new backup could read it. Only the new backup had been changed to keep its hold.
The round that notices a removal records it at its own end, and covers only its start. That would explain a gap of a few milliseconds; the test produces a longer one.

**Fix.** A log node ignores the release of a hold by an earlier release. The nodes are upgraded before the backup.

**Test.** `backup/upgraded_backup_leaves_gap`.

**Cost.** Trims also wait for 60 s after a `--once` run of 0.3.0, unless the disk is low.
