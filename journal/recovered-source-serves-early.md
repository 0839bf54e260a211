# A recovered shard served moved slots while their owner was loading

Predicted by a model reviewer of [the slot repair](forced-recovery-loses-slot-moves.md), and then reproduced.

**Symptom.** A forced recovery took the map and a source back to before a move. While the target was loading, the source acknowledged writes to the moved slots, and the repair deleted 8 of 51.

**Cause.** Only the target's report kept the source from serving them. The checks ran once, in the command, and asked only whether the target's log nodes were reachable.

**Fix.** The router decides for each request. A shard whose epoch counts a forced recovery serves no slot while the map is marked as recovered and any shard lacks a primary.
It also serves no moving slot while every copy of the target is loading. A stricter check in the command was rejected: the plain command recovers source and target together,
and the data nodes can restart before the repair.

**Cost.** After a forced recovery of the system shard, recovered shards answer `CLUSTERDOWN` until all shards have a primary. One bit test for each request with a key.

**Tests.** `log/recovered_source_serves_before_target`.
