# Changes of large elements and long key names were not counted as work

**Found by** an independent model tester of the data store.

**Symptom.** One `HEXPIRE` of 2,000 fields of 80 KB took a node of 256 MiB to 650 MiB. `SADD` of 2,000 members to a name of 8 MiB stalled other shards for 3 s, also on the replicas.

**Cause.** Work was counted by arguments, so these commands stayed on the worker, where nothing reserves memory. Each change copies the old element to the undo log, may log it, and hashes the key's name.

**Fix.** The one primitive behind every element change counts those bytes, so `HDEL`, `HPERSIST`, `HSET` and `LSET` are covered too. It also announces that its buffers are about to double.
Replay counts the name for each effect, and `SORT` its patterns.

**Tests.** `hexpire_of_large_fields_exceeds_max_memory.py` and `long_key_name_stalls_replica_workers.py` in `tests/regression/store`; `tests/unit/commands/work_limit_test.cc`.

**Cost.** A request that touches over 4 MiB in this way leaves the worker, and gets `OOM` if its undo records do not fit.
