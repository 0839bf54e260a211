# A cutover missed nodes of the source that could accept writes

**Found by** an independent model tester of import and migration.

**Symptom.** A cutover exited with 0 and without a warning. An empty primary that was receiving slots, or a replica that had been down, later acknowledged writes. So had a replica that was promoted and then restarted.

**Cause.** The nodes came from `CLUSTER SLOTS`, which omits failed nodes and primaries without slots. A second primary was recognized only by its `master_replid2`, which a restart changes.

**Fix.** The cutover asks every node that answers for `CLUSTER NODES`, and stops or names each listed node. Node IDs keep a second address of one node from counting as another. It refuses any unfollowed primary, compared by `run_id`, unless that is a cluster node without slots. Each followed primary must also list exactly its expected slots, because only it knows at once that it has received one.

**Tests.** `migration/cutover_omits_new_source_primary`, `migration/cutover_omits_failed_cluster_replica`, `migration/cutover_ignores_promoted_replica`.

**Cost.** The pause has one sequential `CLUSTER NODES` for each primary. An old primary that is listed in `--source` and runs as a primary again must be stopped first.
