# A returning log node deleted the lost writes of a removed shard

Found by an independent model tester of the log and forced recovery.

**Symptom.** A forced recovery left a member out, and a resharding then removed the shard. When the member returned, it deleted its log without a report. It had the last copy of 20 acknowledged keys.

**Cause.** A member quarantines records that conflict with its leader's membership and epoch history. A removed shard has no leader, and the controller's `DeleteLog` had neither.

**Fix.** The primary of a shard without slots reports both. The controller stores them in the map when it erases the shard, sends them with each `DeleteLog`, and erases them once no log node
has the log. They are left out for a member that has followed a later leader, which the history cannot judge. Postponing the removal until every member is back was rejected, because a dead node would then block every resharding.

**Cost.** One setting for each removed shard while a log node is down. Release 0.3 preserves it, and its log nodes understand the message.

**Tests.** `UnwitnessedLoss.DeletionOfRemovedLogQuarantinesLostRecords` in the simulator, and `tests/regression/log/removed_shard_discards_left_out_writes.py`.
