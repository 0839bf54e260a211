# A script wrote to a recovered shard's unverified slots

Found by an independent model reviewer of [the fix](forced-recovery-loses-slot-moves.md) that withholds those slots.

**Symptom.** A forced recovery took back the cluster map and a shard that had given slots away. While their new owner was loading, `EVAL` without declared keys wrote to them, and the slot repair then deleted 8 of 51 acknowledged writes.

**Cause.** Only the routing of a request's declared keys checked `Topology::unverified_slots`.

**Fix.** Each key of a script's command is checked too, on the worker and on the offload thread.

`SCAN`, `KEYS` and `DBSIZE` on that shard still included the outdated keys of those slots. Every command that counts or lists keys now gets `CLUSTERDOWN` there until the slots are verified, which is the cost.

**Tests.** `log/recovered_source_serves_before_target` and `log/recovered_source_lists_outdated_keys`.
