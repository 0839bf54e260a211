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

**Not covered by this fix,** but by [arrival times](#arrival-times). If the log never gets another entry, as when the region is lost at that moment, nothing distinguishes the write from a right one. The error is then within one round.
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

## Arrival times

Three cases remained: a log without a successor, a successor of release 0.4, and an archive of release 0.1. The mark also refused the times between an idle primary's last write and a planned handover.
All but the third lack one fact: when the entry really reached the log.

| Rejected without building it | Why |
|---|---|
| Distrust the end of every archive, with a second digest after each burst of writes | `backup --once` would have to wait a second for that digest, or a restore right after it would be refused. |
| Distrust the end only if the archiver sees no leader | A round within the lease of a crashed primary still sees one. |
| An empty entry before a handover | Every idle handover and stop would wait for a commit. |
| Report only the arrival of a member's last entry | One late digest would make the timely writes before it uncertain. |

**Fix.** A log node notes the ranges of entries that arrive over 250 ms after their timestamps, and reports them with its extents. The archiver stores those that fewer than two members have received in time,
because one may share the primary's machine. A write is now distrusted only if it may have arrived after the time. That is rare and exact, so the rule also applies before the end of the archive and, while release 0.4 may run, before a change of the epoch.
Applying it to every epoch repeated the mistake above: restarted and moved members know no arrival times, and three regression scripts found ordinary times refused.
An archive that begins after the finalization therefore trusts the takeovers of release 0.4 that its log still has. Users and settings follow the same rule. An object of release 0.1 is treated like one of release 0.3.

A first version always required two members. The backup model then refused right timestamps whenever one holder was down and the third member lagged, so a sole holder now decides.
It errs only if it was also suspended with the primary, and its wall clock has not been corrected.

**Tests.** `SuspendedPrimaryTest`, `LateEntriesTest`, `SharedStateTest.LateChangeIsUncertainWithoutAMarkedSuccessor`, `test_time_between_an_idle_primary_and_its_successor_is_restored` and `test_timestamps_of_old_releases_are_trusted_only_on_request`.
No process test has the first two cases, which need a crash between a commit and the next clock sample.

**Cost.** A log node reads the wall clock once for each entry. What release 0.4 has stored or archived has no arrival times. There, a time after the last write of an epoch or of the archive needs `--allow-later-writes`, within that write's round.
Most times in an archive of release 0.1 need it too.

**Review.** An independent model reviewer agrees that distrusting every epoch refuses too many times. But that attempt does not show that the remaining case has no fix. Only `Archiver`'s knowledge of the finalization is missing:
if the cluster map recorded its time, the rule for release 0.4 could apply to each earlier change of an epoch, whenever the archive began. A cluster that never ran release 0.4 would have no further refusal.

That closed the case. The map records only that there was an upgrade, which needs no clock, and an archive's first round after it applies the rule to all that the log has so far.
So an archive that begins long after an upgrade refuses a few more times from before its start. The test is `test_archive_that_begins_after_an_upgrade_distrusts_earlier_takeovers`.
