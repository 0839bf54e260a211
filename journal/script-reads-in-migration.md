# Bug: a script across shards that only read got `MIGRATING`

| | |
|---|---|
| Symptom | During a live migration, `EVAL` with keys of two shards was refused although it wrote nothing. On one shard it succeeds. |
| Found by | A model tester, before any release |
| Cause | A part refused every export that the request might write, which is each key of an `EVAL`. |
| Fix | The part marks its exports, and the home refuses the request only if it has changes for such a part. |
| Tests | `MigrationLeavesExportsToTheHome`, `HomeTest.ScriptMayOnlyReadTheKeyOfAMigratingPart` |
