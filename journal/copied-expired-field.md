# A live migration lost a write to an expired field of a copied hash

**Found by** an independent model tester of the operator's tools.

**Symptom.** On Valkey 9.1, a hash was copied just after one of its fields had expired, and `HINCRBY` then created that field in the copy. After a successful cutover, KeelKV lacked the field.

**Cause.** Valkey's `COPY` omits expired fields, but is replicated unchanged, and the later `HDEL` names only the original. A migrating shard expires nothing, so its copy kept the field with the past deadline.
Valkey's own replica diverged in the same way. Redis 8.8 is not affected.

**Fix.** A replicated `COPY` of a hash with a field deadline before the current time plus 1 s is ambiguous, so the import loads that shard again. The second allows for a source whose clock is ahead.
Refusing the later `HINCRBY` instead would miss `HSETNX`, and would reload a lagging import for every ordinary counter with a lifetime.

**Cost.** The stream has no time of the `COPY`, so a lagging import also reloads for a field that expired only afterwards, and for sources that are not affected.
An application that constantly copies hashes with short field lifetimes must pause that to be migrated.

**What remains.** [source-clock-offset.md](source-clock-offset.md) supersedes the use of KeelKV's clock. If every field had expired, Valkey keeps an empty hash, and cannot write any snapshot until that key is deleted.
The import then exits with an error and can be run again.

**Test.** `migration/copied_expired_field_loses_write`.
