# The pause of a repair missed writes that were addressed by another slot

**Suspected by** a model tester, and reproduced by the model that fixed it. It extends [written-key-blocks-repair.md](written-key-blocks-repair.md).

**Symptom.** During the pause of a refused `IFWATCHED ... PAUSE`, 6 of 6 writes changed the key: an `MSET` with it as a later key, and a script with it undeclared, on one shard and on two. Such clients could make a repair fail after 60 s. Nothing was overwritten.

**Cause.** Admission compared only the request's own slot with the paused ones.

**Fix.** The check by which a script, a home and a participant admit each further slot now includes the pause. A write without a slot waits too, because a request with several slots has none on a single shard.

Pausing the whole shard would have been simpler, but delays every writer for one key.

**What remains.** A script that has become slow enough for the offload thread before it first writes the slot passes the pause, which could end before that script does.

**Cost.** One store for each request. `FLUSHALL` and changes of functions wait for a pause, at most 500 ms.

**Test.** `backup/write_pause_misses_other_slots`.
