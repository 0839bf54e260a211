# A whole restore served expired keys

**Found by** a model tester.

**Symptom.** While a restore unlocked the slots, `GET` returned a session 2.1 s after its deadline. After a restore was killed between its lock and its first deletion, no key expired until the operator acted.

**Cause.** A shard stops its time while any of its slots has a migration entry, because a source's write can arrive after its key's deadline. A restore locks with the same entries, but has no source.

**Fix.** `MIGRATION BEGIN ... RESTORE` sets all bits of the entry's replication offset, which a restore does not use. Only other entries stop the time. The restore loads through the importer, which already copes with keys that expire meanwhile.

| Rejected without building it | Why |
|---|---|
| `LOADING` for every read of a locked shard | While other shards accept writes, redis-py resends a whole pipeline after `LOADING`, and so applies its writes twice. |
| A new field or a second entry | It needs a cluster version. A primary of release 0.5 overwrites the offset, which only restores its own behaviour. |

**Cost.** 2 KiB for each copy.

**Tests.** `backup/restore_serves_expired_key_while_unlocking` and `backup/interrupted_restore_stops_expiry`.

**A regression.** A model tester found that a restore then failed if a large key expired between its pieces and its `RENAME`. The importer expected that error without the suffix that
`MIGRATION LOAD` adds, and now accepts both. The test is `backup/expiring_large_key_fails_restore`.
