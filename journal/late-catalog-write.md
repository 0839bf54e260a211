# A late PUT reverted the catalog

Found by an independent model tester of backup and restore.

## Symptom

An S3 store completed a stalled PUT of the catalog after later ones, and times that had been reported were no longer
restorable.

## Cause

The catalog is the only object that changes, and a PUT of unknown outcome was repeated without a condition.

## Fix

The catalog is written with `If-Match` on the version just read, or with `If-None-Match`. If the store refuses a
condition that holds, the write is repeated without it.

That first fix left a store unprotected that refuses or ignores conditions, which a model review pointed out. Each catalog is now
also written as a numbered copy, whose name has its checksum, and a reader takes the highest number. Release 0.3 reads only `catalog`.
It drops the number when it rewrites that, so at first a catalog without one overruled all copies. A late PUT of a killed backup of release 0.3 then reverted
the catalog, as a model review suspected and a script confirmed. Such a catalog now yields to a copy that is complete until a later time.

Writing a copy only after a request of unknown outcome would miss the last request of a killed backup.

## Tests

The regression tests `late_s3_put_reverts_catalog`, `late_unconditional_put_reverts_catalog` and `late_put_of_previous_release_reverts_catalog`.

## Cost

Each round on S3 has five more requests: a GET, a PUT, a DELETE and two listings.
