# Tools trusted one node's topology

Found by an independent model tester of backup and restore, and one of migration.

## Symptom

With the site of `--address` cut off, an export wrote no key, a repair kept keys that it should delete, and a restore
loaded its scripts into a replica. With a resharding during an import, the new shard lacked the function library. All
exited with status 0.

## Cause

`SCAN`, `DBSIZE`, `FUNCTION` and `SCRIPT LOAD` have no key, so no node redirects them, and replicas answer some. The
tools compared two replies to `CLUSTER SLOTS`, which can both be stale.

## Fix

`ClusterClient::confirm_primaries` sends `EXISTS` for a key of each slot to its supposed primary, which is a
linearizable read. A scan does that before and after, and so does a command for all shards, which starts again with
another node's topology if it fails. This also covers `migration verify` and the checks that a cluster is empty.
`CLUSTERSCAN` would have served only the scans, and Redis lacks it.

## Tests

The regression tests `export_with_stale_topology_misses_keys`, `repair_with_stale_topology_keeps_new_keys`,
`restore_loads_scripts_on_replica` and `import_omits_library_on_new_shard`.

## Cost

16,384 pipelined reads for each command to all shards, which also count as keyspace misses. The tools' user needs
`+exists` and `~*`. Such a command waits while any slot has no reachable primary.
