# The backup released a removed shard's log before its upload

**Found by** an independent model tester of the operator's tools.

**Symptom.** A store took the catalog but refused log objects for 90 s, while a resharding removed a shard. The archive kept a gap.

**Cause.** The hold on that log ended 60 s after the removal, whatever had delayed the upload, and the shard's errors were ignored.

**Fix.** The 60 s count from the last round in which two sites offered the log. Errors in such a round are reported.

**Tests.** `ArchiverTest.RemovedShardIsHeldWhileItsUploadsFail`. The tester's script passes, but takes 100 s.

**Cost.** The log stays on the disks until the upload succeeds.
