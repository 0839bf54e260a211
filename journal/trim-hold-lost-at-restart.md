# A restart dropped the trim hold

Found by an independent model tester of backup and restore.

## Symptom

The archive had a gap after a restart of the backup with SIGTERM, and after a rolling restart of the log nodes during an
outage of the archive.

## Cause

The backup released its hold on exit. A log node keeps holds in memory, and they were renewed only every 15 s during an
outage.

## Fix

Only `--once` releases its hold. A log node that starts with logs trims nothing for 5 s, and the backup renews its hold
every second.

## Tests

The regression tests `backup_restart_leaves_gap` and `log_restarts_drop_trim_hold`.

## Cost

Trims wait for 60 s after a backup is stopped, and for 5 s after a log node restarts, unless its disk is low.
