# A restore to a time during a migration's load lacked keys

**Found by** an independent model tester of the operator's tools.

**Symptom.** An import was reloading 300,000 keys. A restore to that time wrote 110,673 of them, and exited with status 0.

**Cause.** The restore ignored the mark that makes the cluster answer `LOADING` for an incomplete slot.

**Fix.** It fails for such a slot, and asks for another time.

**A wrong first version** checked each shard just before writing it. An independent model reviewer showed that a refused repair had then replaced the keys of earlier shards.
If a shard shows a migration, all shards are now checked first.

**Tests.** `migration/restore_during_migration_load_lacks_keys` and `migration/refused_repair_overwrites_other_shards`.

**Cost.** Those times cannot be restored, and [`backup status` omits them](status-lists-migration-load.md). Other times during a migration rebuild each shard twice.
