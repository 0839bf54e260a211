# The controller discarded the only copy of a write

**Found by** an independent model tester.

**Symptom.** A shard had lost two log disks, and only one data node's memory had its last write. That node was paused for `replace_node_after` before the operator forced the recovery.
It dropped the copy when it resumed, and the recovery returned the older value without a report.

**Cause.** The planner erased the copy of a failed node from the map although the shard had no primary.

**Fix.** The replacement is still added, but the failed node's copy stays in the map until the shard has a primary, or the operator removes the node.
The preview of `force-recover` names the unreachable data nodes, because a recovery without the holder still loses the write.

**Tests.** `log/replacement_discards_only_copy_of_write`.

**Cost.** A shard without a primary lists one more unreachable copy.
