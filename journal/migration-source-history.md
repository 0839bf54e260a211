# The import misjudged a restarted or reshaped source

**Found by** an independent model tester of import and migration.

**Symptom.** A source that restarted from an old snapshot at another address replaced the newer copy. Conversely, the import stopped for a source that was still loading every write, for a shard that moved to a new primary, and for a snapshot that was taken during a slot import.

**Cause.** Another address counted as proof of a failover. `master_replid2` was read during the load, before it is set. The former owner of a slot was sought only among nodes with slots. The RDB reader refused the record of a slot import.

**Fix.** Lost writes are accepted only from a process that has been a replica, which `total_net_repl_input_bytes` shows. A loading source counts as unavailable. The former owner may be any node of the cluster, if the command statistics of the new owner show that it has imported slots. A live load skips the record, as it already ignores the keys of other slots.

**Rejected.** Recording the `run_id` of each replica needs a new format and a connection to every replica.

**Failed attempt.** Without that last condition, an independent model tester made the import accept a promoted replica that had restarted empty, because the old primary still ran.

**Tests.** `migration/former_primary_hides_empty_restart`, `migration/restart_at_new_address_replaces_copy`, `migration/loading_source_stops_import`, `migration/slot_move_to_new_shard_stops_import`, `migration/source_scale_out_stops_import`.

**Cost.** After `CONFIG RESETSTAT` on a promoted replica that lost writes, the import stops and needs `--replace`.
