# SCRIPT FLUSH failed with many scripts

**Found by** an independent model tester of the data store.

**Symptom.** With 1.4 million loaded scripts, `SCRIPT FLUSH` was stopped by the script timeout. With more, it stalled its worker for 5 s and exceeded the record limit. The scripts stayed.

**Cause.** Nothing limited the loaded scripts, and the flush logs each one. It counted no work, and had the time limit of a script.

**Fix.** `SCRIPT LOAD` refuses a new script once the shard has 100,000 metadata keys. The flush counts its work first, and has the time limit of a large command.
Clearing the whole metadata table in one effect would need no limit, but the table also holds the slots and libraries.

**Tests.** `tests/regression/store/script_flush_of_many_scripts_stalls_and_fails.py`, `WorkLimitTest.StoredScriptsAreLimitedAndTheirFlushCounts`.

**Cost.** The new limit. A shard that already has over 1.3 million scripts still cannot flush them in one record.
