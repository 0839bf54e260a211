# The backup compared LSNs without their epochs

Found by an independent model tester of backup and restore, and one of the documented limits.

## Symptom

After a forced recovery, a new log of exactly the archived length counted as archived, so a restore lacked acknowledged
keys and had discarded ones. After a partition, the backup waited until the new log was as long as the old primary's
uncommitted tail.

## Cause

`LogExtents` took the greatest LSN of any member, and the archiver checked the epoch only when it read entries.

## Fix

The member with the highest position decides how far acknowledged writes can reach, and the archived position must not
contradict it. A backup whose entries were discarded fails its rounds until a new archive is started. Continuing in
place would need a generation in the names of objects.

## Tests

The regression tests `backup_reports_discarded_log_as_current` and `stale_log_tail_stalls_backup`, and `LogExtentsTest`.

## Cost

None.
