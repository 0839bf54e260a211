# DBSIZE counted expired keys

**Found by** a model review of the manual: the store page contradicted the promise that no copy shows an expired key.

**Symptom.** 4,000 of 400,000 keys had expired, and `GET` missed them. `DBSIZE`, `CLUSTER COUNTKEYSINSLOT` and `CLUSTER SLOT-STATS` still counted over 3,600 of them, on every copy.

**Cause.** They returned the size of the tables, and the sweep needs 5 s for a cycle over that many keys.

| Way | Outcome |
|---|---|
| Count the deadlines of each millisecond | Not built. It costs up to one tree element for each key, and a cache miss in each write with a lifetime. |
| Always examine the due segments | Not built. At about 25 ns a key, monitoring would pause a shard of 30 million sessions for 0.75 s. |
| Always wait for the sweep | Not built. On full disks the sweep stops, and a replica cannot hasten it. |
| Examine the due segments, but let a primary wait for an unpaused sweep if there are many | Chosen. |

The count raises the watermark if it omits a key, as `KEYS` does. The wait ends after 4 s, because heavy writes slow the sweep down.

**Tests.** `store/dbsize_counts_expired_keys`, `ExpiryTest.CountWaitsForTheSweepInsteadOfExaminingManyKeys` and `MassExpiryTest.KeylessCommandsSeeOnlyLiveKeys`.
Two tests that used `DBSIZE` to await a deletion now also check `INFO keyspace`.

**Cost.** These commands no longer take constant time while keys expire. They can wait for seconds on a large primary, and pause a replica's own shard while they examine its keys.
