# The backup and the restore depended on nodes that had gone

Found by an independent model tester of the tools.

## Symptom

A backup never found log nodes that were replaced during an outage of its archive. A restore failed when the node of its
only `--address` stopped.

## Cause

The backup read the cluster map only after the catalog, and only if two sites of its old map answered. The restore
opened each new connection from the given addresses alone.

## Fix

A round that fails early still follows the system log from any member, and the trim hold goes to the new nodes. The
restore adds the nodes of its first topology to its addresses, and retries.

## Tests

The regression test `backup_keeps_replaced_log_nodes`, and `test_restore_continues_after_its_only_given_node_stops`.

## Cost

None.
