# A resharding at max_memory crashed every data node

Found by an independent model tester of the core.

**Symptom.** `cluster reshard` on a full cluster failed a check in the target's primary, then in each successor, and again after restarts.

**Cause.** An import that lacks memory logs a slot state that ends it. If that happened in its first chunks, the state that began it had not committed, and only one may be uncommitted.

**Fix.** The target then only interrupts the attempt. The next attempt, or the end of the move, deletes the imported chunks, as after any other interruption.

**Cost.** Those chunks keep their memory until then.

**Test.** `tests/regression/topology/reshard_of_full_cluster_crashes_data_nodes.py`.
