# A restore mishandled libraries that differed between shards

Found by an independent model tester of backup and restore.

## Symptom

A restore to a time during a deployment loaded the older version of a library, or failed because two libraries had one
function name.

## Cause

The restore kept the first shard's version of each name, and loaded the union.

## Fix

As in a slot move, the library that was loaded later wins a conflict of names or functions, and the tool names the
other. A shard without slots contributes no code.

## Tests

The regression tests `restore_reverts_newer_library` and `restore_fails_on_renamed_library`.

## Cost

None.
