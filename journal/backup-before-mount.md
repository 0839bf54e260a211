# A backup that started before its mount never recovered

Found by an independent model tester of dependencies.

## Symptom

Every round failed with "another process has replaced the archive's catalog", and the process neither recovered nor
exited.

## Cause

The first read found no catalog, and that stayed the expected state, although the process had written nothing.

## Fix

Every read counts as the first until the process has an archive. A backup whose catalog another process has replaced
exits once that one has made no progress for three rounds and 7 s, so that its supervisor restarts it. The systemd unit starts after
`remote-fs.target`.

## Tests

The regression tests `backup_started_before_mount_never_recovers` and `single_backup_stops_continuous_backup`. An independent
model tester of the tools found the second: a `--once` run stopped a continuous backup for good.

## Cost

None.
