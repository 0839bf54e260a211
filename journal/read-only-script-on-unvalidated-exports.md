# Bug: a read-only script across shards looped on half of a transaction

| | |
|---|---|
| Symptom | `EVAL_RO` followed a chain of two keys that an `MSET` kept reversing. In 3 to 11 of 300 calls it met a cycle, and blocked its shard until `script_timeout`. The reply was right, because the attempt failed its validation. |
| Found by | A model tester, before any release |
| Cause | An attempt without locks validates its exports only after the home has run the script. |
| Options | A validation before the run proves nothing about the home's later state. Locks for every script would make all such reads delay writers. |
| Fix | Without locks, a script with exports runs only within the worker's limit. If it needs the offload thread, the home refuses it, and the next attempt takes locks. |
| Not changed | A script can still run briefly on such a state. Its reply is discarded, and only `redis.log` shows the run. |
| Tests | `endpoint/read_only_script_is_stopped_on_torn_state`, `HomeTest.SlowScriptNeedsLocksForItsExports` |
| Cost | A slow read-only script takes one more attempt, and writers wait for its shared locks |
