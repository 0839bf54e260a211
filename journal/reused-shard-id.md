# A new shard reused a lost shard's ID, and its log was deleted

**Found by** a model review of [recovered-map-deletes-refilled-shard.md](recovered-map-deletes-refilled-shard.md), and then reproduced.

**Symptom.** A forced recovery lost shard 1 and its three log nodes, which were down. A resharding created another shard 1. When one of those nodes was added again, it deleted the lost log and quarantined nothing.

**Cause.** Only its ID identifies a log. Both logs began in epoch 1, so the lost one looked like an outdated prefix of the new one.

**Fix.** The first shard after such a recovery skips between 10,000 and 1,010,000 IDs. The map records the range, and treats a log in it as unknown: it stays until the operator abandons it, which quarantines it.
The count follows from the recovery's epoch, which contains the time, so a second recovery that has lost the first range chooses another. Two such branches with one new shard each collide once in a million.
The controller learns of a recovery from the system log's epoch. Before, only the memory of the node that had forced it knew, and a crash of that node also left the slots marked as verified.

**The same mistake elsewhere.** The map forgot a removed shard's lineage once its own nodes had deleted the log, and then deleted that log unseen on a node that the recovery had lost.
A map that was ever recovered now keeps its lineages, and has a log without one quarantined. So is a log with more forced recoveries than its lineage.

| Rejected without building it | Reason |
|---|---|
| A node that is added quarantines its logs of reused IDs | After a second recovery, such a log can be the real one. A late request could also hit a member. |
| New logs start in a random epoch | The members of two logs would still meet under one ID, and compare their memberships. |

**Tests.** `log/reused_shard_id_deletes_lost_log`, `LostCommit.DeletionQuarantinesLogOfUnknownForcedRecovery`, and the `RecoveredMap` tests in `planner_test.cc`.

**Cost.** Large shard IDs. After a recovery during an upgrade, a shard can be added only after finalization, because release 0.3 would delete the logs in the range.
A removed log node that is added to a recovered cluster can quarantine a log that nobody needs.
