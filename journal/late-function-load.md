# A late `FUNCTION LOAD` left a deleted library on a new shard

**Found by** a model tester.

**Symptom.** An endpoint's node was paused between the two rounds of a load. Another client deleted the library, and a shard was added. Both commands succeeded, and `FCALL` then worked for 6 of 16 keys.

**Cause.** A shard ignores a change if it knows a later one. A move carried only the existing libraries, so the new shard did not know the deletion. The record of a deletion also expires after 60 s.

**Fix.** From cluster version 5 on, a move also carries the times of recent deletions and of the last flush. The target stores each time whose result it already has, apart from its own versions, so the rules of the merge are unchanged.
That includes a later load of the same source, which a late deletion would otherwise undo. A change that has taken over 50 s by its endpoint's monotonic clock gets `UNCERTAIN`, and its repetition makes the shards agree.

| Rejected without building it | Why |
|---|---|
| A shard refuses a change whose time is over 50 s old | It compares two shards' times. One whose expiry watermark is ahead would refuse every change. |
| A new shard refuses changes from before its first move | It fails ordinary deployments during a resharding. |
| Keep deletions for ever | Deployments with versioned names would grow the metadata without a bound. |

**Cost.** One metadata key for 60 s for each merged change. Before the finalization of an upgrade, a move carries no deletions.

**Tests.** `endpoint/delayed_function_load_splits_shards`. No test has the delay of 50 s.
