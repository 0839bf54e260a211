# A fast writer fills the log disks before the first snapshot (open)

**Found by** repeated runs of `test_deleting_half_of_the_keys_recovers` on a busy machine.

**Symptom.** After half of the keys were deleted, writes still got `OOM` for 60 s. Each snapshot failed with `would exceed max_disk_bytes`.

**Cause.** The [headroom](../docs/contributors/log-node.md#a-full-disk) counts the entries after a snapshot as at most a tenth of the disk, on the assumption that a long log overwrites itself. A log of new keys does not.
If the writer is faster than the first snapshot, the test's log grows to 107 MiB, or 560 keys, and leaves 21 MiB free. A snapshot of half of those keys needs 27 MiB.
The failed run ended at LSN 850, which fits 560 writes and 280 deletions. A pipeline of incompressible values reproduced the outage in 5 of 5 runs, in three of them after a small first snapshot. On a very busy machine it did not.

**Way out.** Delete keys until the snapshot fits, or give the log nodes more space.

**Not tried.** Counting all entries would keep enough space for new keys, but would refuse a workload of overwrites once its log has half of the disk.

**Tests.** `guards/log_outruns_first_snapshot` is an expected failure. The test that found the bug keeps its workload and limits. Its timeout is an expected failure only if no log member has any snapshot.
