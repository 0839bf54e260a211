# A log node that failed during `reshard` blocked it for good

**Found by** an independent model tester of cluster operations.

**Symptom.** A log node went silent just before `reshard`. The status kept "the log is not created yet", and both `reshard` and `remove-node` timed out.

**Cause.** Creating a log needs all three nodes, and the repair skipped shards that were not created yet.

**Fix.** When one of its log nodes is removed or counts as dead, such a shard gets a new ID and new members. The old ID cannot be kept, because
the other nodes may have created the log with the old membership. No copy has run, so the old log is empty. Its copies move like those of any
shard, and no longer count as incoming transfers.

**Tests.** `topology/reshard_beside_lost_log_node_never_ends`, `Planner.UncreatedShardsLeaveRemovedAndDeadNodes`.

**Cost.** Shard IDs can have gaps.
