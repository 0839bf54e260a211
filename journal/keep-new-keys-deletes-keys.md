# `--keep-new-keys` deleted keys whose archived value had expired

Found by an independent model tester of backup and restore.

## Symptom

A repair with `--keep-new-keys` deleted a hash whose archived fields had all expired, and counted it as restored.

## Cause

`RESTORE ... REPLACE` of an expired value deletes the key. The importer skipped only values whose key deadline had
passed, by the earlier of two wall clocks.

## Fix

The importer also uses the last field deadline of a hash. With `--keep-new-keys`, each value that can expire is written
under a temporary name and renamed. If it has expired by the shard's own time, there is nothing to rename. An empty
`--time`, which selected the latest time, is now an error.

## Tests

The regression test `keep_new_keys_deletes_hash`, and `test_repair_with_a_clock_that_is_behind_keeps_new_keys`.

## Cost

With `--keep-new-keys`, two round trips for each key that can expire.
