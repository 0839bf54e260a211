# The move of a large slot exceeded `max_memory`

**Found by** an independent model tester of cluster operations.

**Symptom.** With most of a shard under one hash tag, `reshard` took nodes from 296 to 533 MiB at a limit of 400, and other writes got `OOM`.

**Cause.** The planner assumed equal slots and exempted a node that also had the source, and the target checked no memory limit.

**Fix.** The planner counts the second copy on every node, and shortens a move to what fits. The target stops an import that would take the fullest of its
nodes beyond 90%, deletes it, reports that, and waits ten times as long as the attempt took. Reports of resident memory lag behind an import, so its
own growth also counts against the headroom at its start. Planning with real sizes would need memory accounting for each slot on every write.

**Tests.** `topology/move_of_large_slot_exceeds_max_memory`, `Planner.MoveWithinANodeCountsTheSecondCopyOfItsSlots`.

**Cost.** A resharding on nodes above 90% waits. A move that waits for memory has begun, so another `reshard` cannot withdraw it, and its attempts write to the target's log.
