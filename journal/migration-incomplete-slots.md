# A copy with missing keys looked complete

**Found by** an independent model tester of import and migration.

**Symptom.** During a reload, reads returned nil for copied keys. During a resharding of the source, the moved keys vanished, and `detach` kept that copy without a refusal.

**Cause.** The server served slots that were being loaded. The import applied the `DEL` of each `MIGRATE`, and dropped the other shard's `RESTORE-ASKING`.

**Fix.** The server answers `LOADING` for the keys of an incomplete slot. Before a follower applies deletions, it asks its primary which slots it is exporting or has lost, and marks those incomplete until their next snapshot. It takes that snapshot by itself if the move is abandoned.

**Failed attempt.** The first fix marked the receiving shard. An independent model tester showed that a new primary has no follower, and that the mark hit an unrelated slot. It also skipped the check for every request off the worker, instead of only on a fork.

**Rejected.** Applying the `RESTORE-ASKING` is wrong, because the two replication streams have no common order, so the `DEL` could follow it.

**A second case.** If the source was lost while the import lagged, the follower could not ask, and applied the deletions without a mark. A model review of the first fix found that. A deletion now applies only with an answer that the primary gave after it. While writes wait, a thread asks every 50 ms, so a backlog still applies after the source is lost. The copy ends before the first deletion without an answer.

Marking the slots of such deletions was rejected. Expiry also deletes keys, so nearly every crash of a busy source primary would cause a reload, and `detach` would nearly always refuse.

**Tests.** `migration/lagging_import_deletes_moved_keys`, `migration/reload_answers_nil_for_copied_keys`, `migration/source_slot_move_deletes_copied_keys`, `migration/slot_move_to_empty_primary_deletes_copied_keys`, `migration/loading_check_is_bypassed`, `test_copy_is_incomplete_until_a_slot_move_is_abandoned`. `test_flush_and_lost_backlog_cause_a_reload` now polls through a client that retries `LOADING`.

**Cost.** Reads fail during a load. Each read during a migration opens one more entry. With a cluster as the source, a batch with deletions costs a `CLUSTER NODES`, and waits while the primary is silent. The copy of a lost source can lack writes that had arrived: those of about the last 50 ms, or since the import was suspended.
