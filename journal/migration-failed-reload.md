# A failed reload deleted a complete copy

**Found by** an independent model tester of import and migration.

**Symptom.** After a write to database 1 had stopped the import, the advised rerun left KeelKV empty and without a migration.

**Cause.** The follower emptied its slots before it decoded the snapshot. The import then aborted the migration, because no slot was complete.

**Fix.** A reload decodes the whole snapshot before it empties anything, and executes the commands of each key above 63 MiB in its own process. Decoding alone missed an element that no record holds, as an independent model tester showed. An import aborts only a migration that it has started itself, and only if it never loaded a shard.

**Tests.** `migration/reload_of_large_element_deletes_copy`, `migration/failed_reload_deletes_every_key`.

**Cost.** A reload decodes its snapshot twice.
