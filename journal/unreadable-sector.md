# One unreadable sector stopped a log node at each start

Found by an independent model tester of the log and forced recovery, and by one of failing dependencies.

## Symptom

`EIO` in one manifest, or in an unused sector of the journal, made the node exit at each start.

## Cause

Recovery tolerated only wrong checksums. The journal is also read 1 MiB ahead.

## Fix

In a log node's directory, a read that fails twice with `EIO` counts as corruption. A failed read-ahead is repeated with only the needed
blocks. A manifest is written in whole blocks, so that rewriting it reads nothing.

## Tests

The scripts `unreadable_manifest_blocks_start` and `unreadable_journal_sector_blocks_start`.

## Cost

After a reboot, an unreadable sector anywhere in the journal causes a `damaged` start.
