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

## What remains

In those two cases, the records after the last digest, normally a second's worth, are not compared. The digest also ignores the order of a list.

## Tests

`test_replica_publishes_no_snapshot_that_the_primary_has_not_confirmed`.

## Cost

A shard without a primary publishes a snapshot only if a digest has confirmed its last record.
