# Damage of an archive stayed unnoticed, or stayed recorded

Found by an independent model tester of backup and restore, and one of dependencies.

## Symptom

`backup status` printed times that could not be restored: with scheduled `--once` runs, with more than 16 busy shards,
and when a read returned `EIO`. After a lost object, `--once` never recovered, and an object that was put back stayed
withdrawn while the cluster was down.

## Cause

`--once` exited before its verification had a result, and at known damage before its snapshot copy had finished. One
cursor walked the names in order, and a growing log kept it from the snapshots. Only two error codes counted as damage,
and any other made the verifier read the same object forever. Readers only added to the recorded damage.

## Fix

`--once` verifies some objects of every shard, from a varying start, records the result, and reports damage only when no
snapshot copy is left. Snapshots have their own cursor and half of each turn. An I/O error, an unreadable storage class,
and a refusal of one object count as damage, and the verifier continues after any error. Whoever reads the catalog reads
the damaged objects again.

## Tests

The regression tests `single_backup_ignores_corruption`, `single_backup_never_recovers`,
`busy_backup_never_verifies_snapshots`, `object_put_back_stays_withdrawn` and
`unreadable_archive_object_stays_restorable`.

## Cost

`--once` reads up to 16 objects or 16 MiB of each shard. `backup status` reads a damaged snapshot whole.
