# Two exports that could not be used

## A FUSE mount

**Symptom.** On an `rclone mount`, `export` and `quarantine export` failed with "Operation not permitted", and deleted the finished file.

**Cause.** [export-overwrites-file.md](export-overwrites-file.md) needed `RENAME_NOREPLACE` or `link`, and such a mount has neither.

**Fix.** The last resort creates an empty file with `O_EXCL`, and renames the export over it. A check followed by `rename` would overwrite a file again.
A crash between the two calls leaves an empty file, which no server loads, beside the complete `.partial` one.
The file is also closed once before it gets its name, because a network file system may report a failed upload only then, and `EINVAL` from the sync of the directory is accepted.

**Test.** `backup/export_fails_on_fuse_mount`, with the errors from a preloaded library. The fix has not run on a real mount.

## Redis 8.10

**Symptom.** Redis 8.10 refused a whole file in which a group's `entries-read` exceeded its stream's `entries-added`.

**Cause.** Valkey 9.1 and KeelKV accept such counters. The change that added this check to Redis (pull request 15308) also refuses an `entries-added` below the length or above 2^63 - 1.

**Fix.** The export clamps all three cases, as Redis's own commands now do for `entries-read`. Refusing the export would block a move for a counter that only feeds `lag`.
Clamping in `DUMP` or in the commands would change KeelKV's replies and restores, which equal Valkey's.

**Test.** `RdbFileTest.WrittenStreamHasCountersThatRedisAccepts`. The test tools lack Redis 8.10.

**Cost.** The tool decodes each exported stream once more.
