# `backup status` listed the times of a migration's load

**Found by** a model review of the [fix that refuses those times](restore-during-migration-load.md).

**Symptom.** During a load, `latest` advanced, but `restore` refused that time, also as its default.

**Cause.** The mark of an incomplete slot is in the shard's data, and the backup copied entries without decoding them.

**Fix.** The backup decodes the changes of the slots' migration entries, and records the periods with an incomplete slot in the catalog. `backup status` omits them.
If an archive begins or resumes with a snapshot, the backup reads the marks from it, and then reads the later entries again.

**Options that lost.** A replay in `backup status` would read the whole archive. Treating the periods as ordinary gaps would refuse a repair of a complete slot, and a wrong period would
hide good data. So `restore --time` ignores them, and the default time moves before a load only after a replay has confirmed that load.

**Limits.** A backup of release 0.3 records no period, and drops recorded ones. A period's ends are the timestamps of its entries. In either case the restore still refuses an incomplete slot.
The backup's metrics and `--once` count a load as archived.

An independent model tester of this fix found that `--retention` still counted back from the end of the archived log, so a long load deleted every restorable time.
It now counts back from the latest time outside a load, and deletes nothing if there is none.

**Tests.** `migration/status_lists_time_of_migration_load` and `migration/retention_deletes_time_before_load`.

**Cost.** The backup decodes every effect, and decompresses the first snapshot of each span. That CPU time was not measured.
