# A replica's unconfirmed snapshot could replace the log

Found by a model's review of the journal.

## Symptom

A replica published its snapshot if no digest of the primary had arrived within 2.5 s, and the log was trimmed. A replica that had diverged
since the last digest would then have become the only stored state. An overload, a slow feed or an election was enough to delay the digest.

## Cause

The timeout was meant for full disks, which stall the log until a snapshot frees them, but applied always.

## Fix

The timeout publishes only a snapshot without which the log cannot continue: the disks are full, or it holds records that no member has.
Otherwise the job waits up to 60 s while a primary runs, and then fails. A copy schedules no snapshot while the shard has no primary.

In those two cases the digests travel outside the log. A copy whose log has stalled reports the digest of its committed state in its status.
A primary keeps the digest from before each uncommitted transaction for that. A replica that is outvoted at its LSN is not asked for a snapshot. If it has begun one, it is
rebuilt, which cancels the snapshot. It publishes only after its commit LSN has stood still for 2.5 s, or after 60 s.

That left a replica with no other copy at its LSN: no second digest existed, and refusing its snapshot would stop the shard for good or lose records.
So from cluster version 3 on, each change carries 4 bytes of the digest that it produces, and a replica compares them at the end of each entry.
It is rebuilt while the log still has the records, and never counts an unchecked entry as applied.
A first version kept the prefix of a failed replay, and compared it with the rebuilt copy. An independent model reviewer showed that with `store/unloaded_replica_reports_false_divergence`.

| Rejected without building it | Reason |
|---|---|
| The primary takes the snapshot | Its cut includes writes that a stalled log cannot commit. |
| The replica rebuilds first, and compares the two results | In a forced recovery, that discards the only copy of the records. |
| A digest record at the end of each entry | The log client seals an entry, possibly while another thread has the database. |

## A primary without replicas

No second copy existed to compare with, so a primary that had diverged from its log published that state, and trimmed the log. It now makes the second copy itself: while it scans, a thread loads the
previous snapshot and replays the log up to the cut. If the ordered digests differ, the primary steps down and is rebuilt.

| Rejected without building it | Reason |
|---|---|
| No snapshot until a replica returns | The log and the restart time of the last copy would grow until the disks are low, and the snapshot would then be unchecked anyway. |
| Keep the previous snapshot and its log until a replica has matched | A new replica loads the newest snapshot, so it confirms nothing. It would also need a new format on the log nodes. |
| Replay one partition at a time, in a sixteenth of the memory | A record can rename a key across partitions, and the log would be read 16 times. |

## The second copy exceeded the memory limit

An independent model tester took a node to 132% of `max_memory` in two ways, neither of which release 0.4 had. The replay looked at the budget only between records.

| Case | Peak | Fix |
|---|---|---|
| The log node goes silent, and clients fill the memory during the 30 s timeout | 132% | A blocking peer call polls `PeerContext::should_cancel` every 5 ms. A check on the replay's own thread would miss the threads that read ahead. |
| One record builds a value of 200 MiB that a later one deletes | 126% | The replay and the load run under a `WorkMonitor`, which reserves before each large allocation. |

`memory/stalled_snapshot_check_exceeds_max_memory` and `memory/snapshot_check_replays_deleted_value_beyond_max_memory` test them.

## A check in several passes

**Problem.** If the second copy did not fit, or the last member that was asked had a damaged log, a requested snapshot was published unchecked, as was any on low disks.
A model reviewer suggested passes over sets of slots, which would not help a shard whose data is mostly in one slot.

**Fix.** The ordered digest is a sum over the keys, so `KeyPartitioner` hashes them into 256 partitions, and each pass replays a range of those. A first pass builds nothing, and unites the keys of
each rename, copy and record group in a disjoint-set forest. It has at most 64 buckets for each slot, which bounds its memory. A range is halved when it does not fit, and doubled after a success.

| Case | Before | Now |
|---|---|---|
| The second copy does not fit | Unchecked on request or on low disks | Checked in passes |
| One partition does not fit | The same | The snapshot fails, and `cluster snapshot` says why |
| A member's log is damaged | Each member was read from the start, and the last error decided | The next member continues at that entry |
| No member of a quorum has the entry intact | Unchecked | The same: the copy is the only one, and the snapshot replaces nothing |
| The primary steps down during the check, and the last statuses show shorter logs | Unchecked, by the rule for a forced recovery | It needs the next primary's digest |

The last case appeared in the log of a failing test.

**A first version** failed at 5 MB in a node with 50 MB free. The pages of a finished pass stayed resident, and then counted as the process's overhead. Each pass now returns them before its reservation ends.
It also left `cluster snapshot` retrying without end, and the node cleared the problem after a second because no snapshot was due.

**Cost.** Each pass reads the previous snapshot and the log. Splitting one key was not built, because effects such as `RemoveRanks` need the whole value. So a shard without replicas whose largest key
does not fit twice keeps its log until the disks are full. That refuses writes and loses nothing, whereas an earlier reviewer had preferred the unchecked snapshot.

A status that is more than 2 s late still misses the vote of the replicas. [version-floor.md](version-floor.md) removed the logs without digest prefixes, in which a lone replica was unchecked too.

## Tests

`test_replica_publishes_no_snapshot_that_the_primary_has_not_confirmed`, `test_stalled_log_gets_no_snapshot_of_a_diverged_replica` and `test_forced_recovery_gets_no_snapshot_of_a_diverged_last_copy`.
As an expected failure, the last one had a replica that skipped records after a rebuild too, so no design could have kept the key. It now skips them until its first rebuild.
`test_diverged_primary_without_replicas_is_rebuilt_before_it_trims` and `test_diverged_primary_without_memory_for_a_second_copy_is_rebuilt` cover the primary, with two tests of the passes beside them.

## Cost

A shard without a primary publishes a snapshot only if a digest has confirmed its last record. Each transaction stores one digest, and logs 5 more bytes.
A primary's snapshot also reads and replays the whole log, on one background thread; a replica's costs nothing more.

## An unreliable test

`test_replica_publishes_no_snapshot_that_the_primary_has_not_confirmed` failed once under ThreadSanitizer. It polled the status for the job's
failure, which a node reports only until its next check finds that no snapshot is due. The test now reads the node's log.
