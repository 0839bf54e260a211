# A forced recovery continued without the newest replica

Found by an independent model tester of the log and forced recovery.

## Symptoms

`force-recover` exited with 0 and discarded acknowledged writes that running data nodes held.

| Case | Result |
|---|---|
| A member had a longer, uncommitted tail of an earlier epoch | 20 of 20 keys were missing. |
| No member accepted the replica's snapshot, because two were empty and the third was down | The shard restarted empty. |
| The surviving member of the system log lacked its last records | A deleted user returned, or an added shard and its keys disappeared. |

## Cause

The command-line tool decided whether to save a replica. It compared LSNs without their epochs, continued after a failed save,
and left the system shard out, whose followers could not store a snapshot at all. Its second pass, after the system shard,
also listed the reachable members anew, and so gave up one that had stopped since the operator's confirmation.

## Fix

The data node decides, so the rule also holds for `KEELKV FORCE-RECOVER` from another client. Copies report the epochs of their
commit position and snapshot. While `ClusterView::find_unsaved_replica()` finds a copy beyond every available member, the command starts
a snapshot on that copy and no election. The tool repeats it three times, recovers the other shards, and then fails with the cause.
A follower of the system log stores a snapshot on request. The second pass requires every member that was reachable in the first.
The tool stays with one node. At first it moved on while there was no controller, and so reached nodes of release 0.3 in the middle of a save.

A later model tester corrupted one byte of the only remaining log. Its end equalled the replicas', so none was saved, and the empty members never caught up.
A log on a node with damaged files now counts only up to its snapshot. Saving the replica was not enough, because a log is trimmed only once two sites have the snapshot.
So a member that cannot read an entry below its snapshot answers a catch-up as if it had trimmed it. A corrupt snapshot at the replicas' own position was [covered later](safe-restart-discards-only-copy.md#a-replica-at-the-position-of-a-corrupt-snapshot).

Creating the log on the empty members first was rejected: they would be voters, and could elect an empty log before the upload ends.

## Cost

A shard whose reachable members are all empty or full stays unavailable until one that has the log returns. Two fields in the copy's status,
which release 0.3 ignores; while a copy does not report them, LSNs alone are compared. The new tool refuses to recover through a node of release 0.3.

## Tests

`UnsavedReplica` in `tests/unit/control/status_test.cc`, and in `tests/regression/log`: `forced_recovery_prefers_uncommitted_tail_to_replica`,
`forced_recovery_skips_replica_of_corrupt_log`, `forced_recovery_continues_after_failed_replica_save`, `forced_recovery_with_empty_members_erases_replicas`, `forced_recovery_rolls_back_cluster_map`
and `forced_recovery_forgets_added_shard`. `tests/regression/topology/forced_recovery_during_upgrade.py` mixes two releases, and `log/forced_recovery_switches_to_outdated_node.py` has nodes with an older map. The simulator has no administrative commands, and its elections are unchanged.
