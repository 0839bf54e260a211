# An archive with over 100,000 scripts could not be restored

**Found by** an independent model tester of the tools.

**Symptom.** Every `restore` failed at the script limit of a shard, after the keys and before the last tokens.

**Cause.** The restore gives each shard the scripts of all archived shards. Their union can exceed the limit, and release 0.3 had none.

**Fix.** Above the limit, the restore keeps 90% of the limit, so that clients can load the omitted scripts after `NOSCRIPT`. Loaded scripts and those of many shards come first. Bypassing the limit was rejected, because the cluster would then refuse every new script.

**Test.** `backup/restore_fails_at_script_limit`.

**Cost.** Such a restore lacks scripts, and says how many.
