# One damaged archive object lost restorable times

**Cause.** Each object was stored once. After a trim, the archive had the only copy of its entries.

The figures are computed for objects of equal size. A round of a changed shard used to cost one request.

| Option | Further storage | Requests for each log object | Reads for a repair | Survives |
|---|---|---|---|---|
| A second store | 100% | 2 | 1 | The loss of a store, but it needs a second location, so it cannot be the default. A second archive already gives that. |
| A copy in the same store | 100% | 2 | 1 | Any damage except to both copies |
| Error correction inside each object | About 6% | 1 | 1 | Flipped bits, but no missing object |
| Parity once 16 objects exist | 6% | 1.06 | 16 | One object of 17, but not the last 80 s of a busy shard, or days of an idle one |
| **Parity that each new object extends** | 6% | 4: two writes, a read and a deletion | 16 | One object of 17, from the moment at which its time is reported |

With 2 TB of snapshots four times a day, a week of copies would take 56 TB more, and parity 3.5 TB. Snapshots need no rewrite, so they cost one more request for 16 objects.
If each object is lost independently with probability p, a group of 17 loses data with about 136 p^2 instead of 16 p, and 16 copied objects with 16 p^2.

**Details.** The parity covers the stored bytes, so a rebuilt object must pass its own checksum, and stale parity cannot give a wrong result. The open group is read back instead of kept, which saves up to 16 MiB for each shard.
A small object does not join a parity of over four times its size and 256 KiB, which bounds the rewritten bytes. Retention writes the parity of a group's remaining members before it deletes any; keeping whole groups would have kept expired data of an idle shard forever.
The catalog's numbered copies, which S3 had, now exist in every store, and replace a damaged catalog. Release 0.4 ignores the new directories, and the verifier later adds parity to what it wrote.

Damage that no parity repairs makes the backup request a snapshot through its trim hold, since it has no client connection. Reading the lost entries from the log again would need the time window of the lost object.

**What failed.** The model's deliberate bug that prunes a needed object was no longer caught, because the parity rebuilt that object. It now drops the object from the parity too.

**Tests.** `ArchiveParityTest` removes and corrupts each object in turn. The model damages an object with and without its parity. `backup/damaged_object_loses_restorable_time` holds, and
`test_log_object_without_a_copy_is_reported_until_it_is_put_back` covers bytes without a copy. `backup/previous_release_continues_archive` alternates with release 0.4.

**Cost.** The log's uploads double in bytes. Each `--once` run starts a new group, so a run with one object stores a full copy.

## A restarted backup did not verify while two clocks disagreed

Seeds 151, 242 and 266 of `BackupModelTest` reported undetected damage, also on release 0.4. One log node was down and the clocks of the other two differed, so every round failed before it
identified the cluster, and a process that has not done so neither verifies nor writes the catalog. The system log of two sites now identifies it, without any clock. One site is not enough, because that process could
take the archive from a working one. **Test:** `RestartedArchiverVerifiesWithoutAClockMajority`. **Cost:** one more query in such a failed round.
