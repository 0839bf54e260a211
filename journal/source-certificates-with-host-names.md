# A migration dialed numeric addresses that its certificates lacked

**Found by** an independent model tester of the operator's tools.

**Symptom.** With certificates that had only host names, a cutover from Redis 7.0 was refused. An import also stopped, and advised `--replace`, when a primary gave its last slot away.

**Cause.** The numeric alias of a node was recorded only with an `INFO` field that Redis 7.0 lacks, and the host names in `CLUSTER NODES` were dropped.

**Fix.** Every node that answers gets its alias. The nodes of `CLUSTER NODES` go by their host names if those of `CLUSTER SLOTS` do.

**Tests.** `migration/cutover_fails_for_redis_7_0_with_host_names` and `migration/source_with_host_names_stops_import_at_slot_move`.

**Cost.** One name lookup for each node in a cutover.
