# A fast writer filled the log disks before the first snapshot

**Found by** repeated runs of `test_deleting_half_of_the_keys_recovers` on a busy machine.

**Symptom.** After half of the keys were deleted, writes still got `OOM` for 60 s. Each snapshot failed with `would exceed max_disk_bytes`.

**Cause.** The [headroom](../docs/contributors/log-node.md#a-full-disk) counted the entries after a snapshot as at most a tenth of the disk, on the assumption that a long log overwrites itself. A log of new keys does not.
If the writer was faster than the first snapshot, the test's log grew to 107 MiB, or 560 keys, and left 21 MiB free. A snapshot of half of those keys needs 27 MiB.
The failed run ended at LSN 850, which fits 560 writes and 280 deletions. A pipeline of incompressible values reproduced the outage in 5 of 5 runs, in three of them after a small first snapshot. On a very busy machine it did not.

**Fix.** The headroom is also at least two thirds of a log's snapshot and all of its later entries. Half of that data then fits, and the rest is for the writes in flight and the records of the deletions.

**Rejected.** Counting all entries would let a snapshot of new keys fit without any deletion, but would refuse a workload of overwrites once its log has half of the disk, which is when the controller first asks for a snapshot.
Exactly one half leaves nothing for the writes in flight.

**Cost.** One shard's snapshot and later entries can take at most 3/5 of the disk, where a log of overwrites could take 9/10. Writes then get `OOM` until the snapshot is stored.
The rule changes nothing while a log's later entries are below 15% of the disk plus half of its snapshot.

**Tests.** `disk_space/log_outruns_first_snapshot`, which turns automatic snapshots off so that the log always wins the race; `StorageTest.FullDiskHasSpaceForASnapshotOfHalfOfItsEntries`.
`test_deleting_half_of_the_keys_recovers` no longer has an expected failure.
