# A slot move failed a restore

Found by an independent model tester of recent changes.

## Symptom

A restore exited with "slots have moved" before its first write.

## Cause

The server refuses `DBSIZE` and `SCAN` across a slot move with the code `ERR`, which the tools' client took as final.

## Fix

The client treats those replies as transient, so a count or a listing starts again. An export still fails on them, and
takes from each shard only the slots that its topology gives to that shard.

## Tests

The regression test `restore_fails_during_resharding`.

## Cost

None.
