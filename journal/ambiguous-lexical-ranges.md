# A migration removed other members than its source

**Found by** an independent model tester of the migration.

**Symptom.** `ZREMRANGEBYLEX` on members with different scores removed one member on the source and five on KeelKV, and the cutover succeeded.

**Cause.** The result depends on the source's data structure. Only `SORT` and geo searches reported such ambiguity.

**Fix.** A replicated lexical range of a set with different scores gets `AMBIGUOUS`, so the import loads the shard again. That covers `ZRANGESTORE`, which also gets it for a negative offset.

**Tests.** `tests/regression/migration/lex_range_removes_other_members.py`, `ExecutorTest.MigrationRefusesRangesThatOnlyTheSourceKnows`.

**Cost.** Each such command on the source causes a reload.
