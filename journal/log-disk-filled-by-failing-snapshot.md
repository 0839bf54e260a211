# A snapshot that did not fit took the space that deletions need

**Found by** CI, in `test_receipts_leave_room_for_deletions_on_full_disks` under AddressSanitizer.

**Symptom.** `DEL` got `OOM` on disks that had 25 MB free before and after a failing snapshot.

**Cause.** A snapshot that is too large writes until the disk is full. If a segment write fails at that moment, the node deletes its `reserve` file, and the snapshot takes that space too.
The node then reports the [level](../docs/contributors/log-node.md#a-full-disk) that admits only flushes. The failed upload also kept its file until the data node closed the connection, which took 2.6 s in that run.

**Fix.** Without the reserve file, snapshots and copied segments leave 3/8 of `log.journal_size` free. Deletions stop at 1/4, and the difference takes the records that arrive meanwhile. A failed upload is deleted at once.
Two exceptions keep every way out of a full disk: a file may always have 1/16 of the journal's size, and it may use all space of a disk that refuses deletions anyway.

**Rejected.** A limit that also applies beside the reserve file would refuse snapshots that fit without harm.
Counting a snapshot in progress as free space would admit deletions until no checkpoint fits, and only a checkpoint frees the files that the snapshot replaces.

**Cost.** Once the reserve file is gone, a snapshot needs up to 3/8 of `log.journal_size` more free space, so more keys may have to be deleted first.

**What remains.** Deletions still get `OOM` until the snapshot's file is deleted if more than 1/8 of `log.journal_size` is logged while it is at its limit, or if the disk was within 1/16 of that size of refusing them without it.
The repair of a damaged segment is not limited, because it restores a copy of acknowledged writes.
With no free byte and an intact reserve file, the snapshot after a flush waits up to 30 s for a checkpoint. `cluster status` soon drops the failure of a requested snapshot while the log is below `min_log_size`.
The race of the failed test itself was not reproduced on demand; the regression script forces the same state.

**Tests.** `disk_space/failing_snapshot_refuses_deletions`; `BulkFileSystemTest` in `tests/unit/log/storage_test.cc`.
