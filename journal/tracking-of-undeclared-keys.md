# Bug: a cache was not told about keys that a script had not declared

**Found by** an independent model tester of the documented limits.

**Symptom.** No invalidation came for a key that `EVAL_RO` had read without declaring it, nor for the keys of a pattern of `SORT_RO`.

**Cause.** Keys were registered from the request's arguments, before it ran.

**Fix.** The executor records the keys of a script's reads. A primary sends them to the gateway of a tracking client, with the LSN of the state that was read. If the gateway's copy is beyond that LSN, it may have passed a change, so it also invalidates the new keys behind the reply.
All keys are invalidated behind the reply if the keys are unknown: after a pattern, beyond 1 MiB of names, for a reply that was recovered from the log, and with a primary of release 0.3.

**Tests.** `tests/regression/clients/tracking_misses_undeclared_script_key.py`, `test_undeclared_keys_of_scripts_are_tracked` and `test_keys_that_a_pattern_selects_are_invalidated`.

**Cost.** A tracking client's scripts copy the names that they read. The link has a new item, which a primary sends only to a gateway that asks for it.

**Correction.** A second model tester showed that a slow script got a false `OOM`, because the arguments of each read were copied for the worker. The offload thread now collects at most 1 MiB of names, and passes them on once (`tracked_script_gets_false_oom.py`).
