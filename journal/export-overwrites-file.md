# An export overwrote a file that appeared meanwhile

Found by an independent model tester of backup and restore.

## Symptom

A file that was created at the export's path while it ran was replaced, with exit status 0.

## Cause

`OutputFile` checked the path only at the start, and ended with `rename`.

## Fix

It ends with `RENAME_NOREPLACE`, or with `link` on a file system that lacks it. `quarantine export` uses the same class.

## Tests

The regression test `export_overwrites_existing_file`.

## Cost

None.
