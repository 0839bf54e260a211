# A recovered map lacked an added shard, or listed a removed one

Found by independent model testers of forced recovery.

**Symptoms.** If the map had lost a shard, its source was recovered with the slots, and 48 of 48 keys read as missing although three intact logs had them.
If the map listed a removed shard, `force-recover` timed out, and that shard's slots stayed unserved.

**Cause.** The command ignored logs that the map did not know. It and the slot repair waited for a primary of every shard, which a shard without a log never has.

**Fix.** No shard is recovered while a reachable node stores an unknown log. A shard whose three log nodes deny having its log is not awaited. In both cases the command fails and names the shard,
and `force-recover --shard` abandons it: the map skips or erases it, and a log node that has its log quarantines all of it.

A model reviewer found two gaps. The request needed a finalized upgrade, which a lost site prevents; now only the controller has to understand it. And a log whose three members had all moved
counted as deleted; now the map follows the nodes that store it (`Planner.RecoveredMapFollowsMovedLog`, `RecoveredMapAbandonsShardBeforeFinalization`).

Adding the lost shard to the map again was rejected. If its log nodes return after the source has served, the repair would delete the source's newer writes.

**Cost.** One more command for each such shard, one request type, and one permanent setting for each abandoned shard.
A shard whose log nodes are all unreachable leaves no trace, so its keys are among the writes that the operator gives up.

**Tests.** `log/forced_recovery_hides_shard_on_added_log_nodes` and `log/removed_shard_blocks_slot_repair`.
