# A string above 4 GiB made its shard unrecoverable

**Found by** an independent model tester of the data store.

**Symptom.** With `proto-max-bulk-len` at 8 GiB, a `SETBIT` beyond 4 GiB was acknowledged. No copy could replay its record, so the shard was lost at the next restart.

**Cause.** Replay took an offset above 4 GiB for corruption, and nothing held a primary to that bound. A token that stores over 4 GiB of replies logs such offsets with default settings.

**Fix.** Replay accepts offsets up to 512 GiB, so a log that already has such a record loads again. The setting counts as at most 4 GiB, because a node with 0.3.0 still has the old bound.

**Tests.** `tests/regression/store/string_above_4_gib_makes_shard_unrecoverable.py`, `DatabaseTest.WriteBeyondFourGibibytesIsNotCorruption`. The token above 4 GiB was not run, because it needs about 20 GB.

**Cost.** No command can extend a string beyond 4 GiB.
