# Requests without the growth flag passed the memory limit

**Found by** two independent model testers, of limits and of the data store.

**Symptom.** A script that deleted a key before it set one never got `OOM`, and took a node to three times its limit. Its replicas then discarded their copies, so one crash stopped the shard.
`SCRIPT LOAD`, `XREADGROUP`, `HEXPIRE`, `allow-oom` and the tokens of `GETEX` or of a script were not refused either.

**Cause.** The limit looked only at a command's flags. A woken blocking command skipped even those, and a slow script reserved nothing on the other copies.

**Fix.** At the limit, the write primitives measure how much a transaction grows the data (`store::SizeChange`). `WriteLimits` undoes a request that exceeds its shard's part of a margin of 1%.
It runs after every execution: on the worker, on the offload thread and on a fork. The margin lets a script finish that has begun to write, as in Valkey. The tokens of deletions have a second margin,
so that no other client can use it up. A slow script now reserves its measured growth on every copy.

The difference of the database's memory would have been simpler, but it includes expanded keys and the old versions in the undo log, so it would refuse deletions.

**Tests.** `script_grows_past_memory_limit.py`, `script_growth_empties_replicas_and_stops_shard.py` and `writes_without_growth_flag_exceed_memory_limit.py` in `tests/regression/guards`; `tests/unit/server/write_limits_test.cc`.

**Cost.** Once the margin is used up, these requests get `OOM`, as does an `EXPIRE` that enlarges its key, and a deletion that frees less than its token takes.
Each copy counts its own margin, so failovers at the limit can use it up to three times.
