# KeelKV showed half of a transaction of the source

**Found by** an independent model tester of import and migration.

**Symptom.** A reader saw an item that `SMOVE` had moved, with the gold of the same `MULTI` block unspent.

**Cause.** A command with several keys, or 16 KiB of commands, started a new block also inside a transaction. A command that stopped the import also left the earlier part of its transaction applied.

**Fix.** The follower collects a transaction, and queues it as one block for each slot. Each command keeps its own offset, so a copy that 0.3.0 left in the middle of a transaction resumes correctly.

**Failed attempt.** The first fix had no bound, and an independent model tester stopped the import with a script of 100 MB. Such a transaction now causes a reload.

**Tests.** `migration/large_transaction_stops_import`, `migration/source_transaction_is_split`, `test_transaction_that_stops_the_import_leaves_no_part`.

**Cost.** A reload after more than 16 MiB of small writes to one slot in one transaction.
