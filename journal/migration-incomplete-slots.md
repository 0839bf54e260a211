# A copy with missing keys looked complete

**Found by** an independent model tester of import and migration.

**Symptom.** During a reload, reads returned nil for copied keys. During a resharding of the source, the moved keys vanished, and `detach` kept that copy without a refusal.

**Cause.** The server served slots that were being loaded. The import applied the `DEL` of each `MIGRATE`, and dropped the other shard's `RESTORE-ASKING`.

**Fix.** The server answers `LOADING` for the keys of an incomplete slot. A follower whose primary is importing, or sends a write of a slot that it does not own, marks its checkpoint incomplete until its next snapshot. It takes that snapshot by itself if the move is abandoned.

**Rejected.** Applying the `RESTORE-ASKING` is wrong, because the two replication streams have no common order, so the `DEL` could follow it.

**Remaining.** While the source moves a slot key by key, a read of a moved key still returns nil, because its slot is not the marked one. The mark also comes late if the follower of the receiving shard lags.

**Tests.** `migration/reload_answers_nil_for_copied_keys`, `migration/source_slot_move_deletes_copied_keys`, `test_copy_is_incomplete_until_a_slot_move_is_abandoned`. `test_flush_and_lost_backlog_cause_a_reload` now polls through a client that retries `LOADING`.

**Cost.** Reads fail during a load. Each read during a migration opens one more entry.
