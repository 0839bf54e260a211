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

## What remains

Before finalization, a lone replica's snapshot is still unchecked, because release 0.3 cannot read the prefix.
A shard whose only running copy is its primary has the same limit, which the manual states. Harm needs a second bug, which makes a copy diverge; none is known.
A copy of release 0.3 reports no digest, and a status that is more than 2 s late misses the vote. [digest-ignores-list-order.md](digest-ignores-list-order.md) has the limits of the digest itself.

## Tests

`test_replica_publishes_no_snapshot_that_the_primary_has_not_confirmed`, `test_stalled_log_gets_no_snapshot_of_a_diverged_replica` and `test_forced_recovery_gets_no_snapshot_of_a_diverged_last_copy`.
As an expected failure, the last one had a replica that skipped records after a rebuild too, so no design could have kept the key. It now skips them until its first rebuild.

## Cost

A shard without a primary publishes a snapshot only if a digest has confirmed its last record. Each transaction stores one digest, and logs 5 more bytes.

## An unreliable test

`test_replica_publishes_no_snapshot_that_the_primary_has_not_confirmed` failed once under ThreadSanitizer. It polled the status for the job's
failure, which a node reports only until its next check finds that no snapshot is due. The test now reads the node's log.
