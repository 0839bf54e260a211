# A restore trusted the last timestamps of a failed primary

It extends [disputed-entry-time.md](disputed-entry-time.md). **Found by** an independent model tester.

**Symptom.** A primary was suspended for 2 s with its clocks, logged a deletion, and was killed within a round trip. A restore to a time before that deletion lacked the key, with exit status 0.

**Cause.** Only a later entry of the same primary marked the early timestamp.

**Fix.**

- A new primary marks its first entry, so the restore distrusts the last second of the previous one. It looks for that entry however late it is.
- A primary whose time is unknown marks its entries if its old samples, or its own clock, show a later time. That covers a slow clock during an isolation.
- A write without a digest prefix precedes cluster version 3, and may be of release 0.3. It is trusted only to the end of its object's window.

**A wrong first version** changed only the restore, and distrusted the end of every epoch. That would also have covered the logs of release 0.4. But a primary
raises its own epoch whenever a member moves or reboots, and two regression scripts found ordinary times refused. An entry does not name its primary.

| Rejected without building it | Why |
|---|---|
| Mark every entry while the time is unknown | An isolation with right clocks would refuse times; the earlier entry records that attempt. |
| Suggest an earlier time for the entries of release 0.3 | The windows of a busy shard overlap, so the search would not end before the oldest object. |
| A second digest after each burst of writes | It would show that the primary outlived its last write, and so avoid the first cost below. Every idle shard would log more. |

**Tests.** `backup/crash_after_suspension_restores_later_write`, `test_timestamps_of_release_0_3_are_trusted_only_on_request` and `ShardClockTest.IsolatedMachineMayBeEarlyOnlyIfItsClockIsBehindTheOldSamples`.

**Cost.** A time between a primary's last write and its successor's first entry is refused, also after a planned handover of an idle shard, but only until the round that archives
that write: 5 s by default. Most times in an archive of release 0.2 or 0.3 need `--allow-later-writes`.

**Not covered.** If the log never gets another entry, as when the region is lost at that moment, nothing distinguishes the write from a right one. The error is then within one round.
Nor does a successor of release 0.4 mark its entry. An object of format version 1 has no window.

**Review.** An independent model reviewer agrees with the fix: each candidacy has a new `Replicator`, so a returning primary marks its entry too, and a reconfiguration does not.
The first uncovered case is a trade-off, not an impossibility. The restore could treat the end of an archived log like a takeover. That would refuse up to one round of times after the last write of each idle shard, unless the second digest is built too.

## An early entry overruled a right one

Seeds 52 and 178 of `BackupModelTest` restored a later write without a refusal, also on release 0.4. The cluster's creation time was wrong, so nothing bounded the first object's window from below. An entry that was an hour early then
contradicted a right one, and `CutFinder` concluded that the right one had been ahead. Any wide window, as after a stopped backup, allows the same.

**Fix.** Both readings are possible, so the entry stays in the cut but no longer counts as certain. Nor does any later one, until the timestamps reach the discarded ones again.
A better bound for the creation time was rejected: it would cover only the first object, and the system log may have a single entry.

**Tests.** `EarlyEntryIsDistrustedWithoutCreationTime` and `CutFinderTest.EntryThatContradictsAnEarlierOneMayBeBehind`.

**Cost.** After an unmarked timestamp that was ahead but within its window, the times up to that timestamp are refused.

## Open: a planned handover

An idle primary's handover still refuses the times since its last write, within that write's round. A successor cannot omit the mark, because a primary that has just resumed may hand over before it logs another entry.
An empty entry before the handover would confirm the older writes, but makes every idle handover and stop wait for a commit, up to the lease duration if the log is stalled. It was not built.
