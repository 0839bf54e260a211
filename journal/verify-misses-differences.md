# `migration verify` missed two kinds of difference

**Found by** a model's review of the migration code.

**Symptom.** The command called both sides equal although one shard of KeelKV lacked a function library, or the delivery counts of a stream differed.

**Cause.** It compared the union of the shards' libraries, and its digest of a stream omitted the delivery counts.

**Fix.** Each shard of KeelKV must have the union of the source's libraries, which is what the migration copies. A higher delivery count on KeelKV is a difference. A lower one is printed, with exit status 0: Valkey does not replicate a repeated read of pending entries, so its own replicas have the lower count too, and a failure would block a correct migration.

**Tests.** `migration/verify_misses_library_of_one_shard`, and `migration/verify_ignores_delivery_counts`, which also checks a Valkey replica.

**Cost.** Like any difference, a lower count is read four times, which delays its page of keys by 0.3 s.
