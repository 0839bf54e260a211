# A planned failover of the source reloaded a lagging import

**Found by** an independent model tester of the [marks for moving slots](migration-incomplete-slots.md).

**Symptom.** If a deletion was still waiting during a `CLUSTER FAILOVER`, the import loaded the shard again, and its keys got `LOADING` meanwhile.

**Cause.** The import asked the former primary whether the deletion was part of a slot move. As a replica it had no slots, so all of them seemed to have left.

**Fix.** The reply of a replica counts as no answer if another node has exactly the shard's slots. The session ends before the deletion, and the next one asks the new primary. If the slots have moved to an empty primary instead, that node has another history and sends a snapshot.

**Test.** `migration/source_failover_reloads_lagging_import`.

**Cost.** None.
