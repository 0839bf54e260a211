# A late PUT reverted the catalog

Found by an independent model tester of backup and restore.

## Symptom

An S3 store completed a stalled PUT of the catalog after later ones, and times that had been reported were no longer
restorable.

## Cause

The catalog is the only object that changes, and a PUT of unknown outcome was repeated without a condition.

## Fix

The catalog is written with `If-Match` on the version just read, or with `If-None-Match`. If the store refuses a
condition that holds, the write is repeated without it. Numbered catalogs would need no such support, but release 0.3
could not read them.

## Tests

The regression test `late_s3_put_reverts_catalog`.

## Cost

One more GET in each round. A store without conditional writes is not protected.
