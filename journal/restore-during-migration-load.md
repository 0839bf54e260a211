# A restore to a time during a migration's load lacked keys

**Found by** an independent model tester of the operator's tools.

**Symptom.** An import was reloading 300,000 keys. A restore to that time wrote 110,673 of them, and exited with status 0.

**Cause.** The restore ignored the mark that makes the cluster answer `LOADING` for an incomplete slot.

**Fix.** It fails for such a slot, and asks for another time.

**Tests.** `migration/restore_during_migration_load_lacks_keys`.

**Cost.** Those times cannot be restored, although `backup status` lists them: only a replay shows the mark.
