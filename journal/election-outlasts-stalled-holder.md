# An election waited only one second for the holder of acknowledged writes

Found by CI, where `election_ignores_running_holder_after_revert` failed once on a disk that 16 clusters shared.

## Symptom

Log-b1 and log-c1 stored 100 keys. Log-b1 was reverted, and the data nodes restarted. Log-a1 and log-b1 elected a primary without the keys, and the running log-c1 quarantined them.
CI kept no logs of the nodes. Two changes of the script reproduce the loss: starting all nodes at once, in 1 of 10 runs, and stalling the disk of log-c1, in 2 of 3.

## Cause

A restarted member is trusted if the copy has [observed](unobserved-restart.md) the missing one. A new copy observed log-c1 from its first status on, although that says nothing about earlier commits.
Only [a timeout of 1 s](first-election-ignored-slow-nodes.md) then made the election wait for log-c1. It failed in two ways:

- It applied only to a copy that had seen no leader. A restarted log node resumes its last lease, so a copy that started within that lease saw the dead primary as a live leader.
- A promise needs a sync, which can take longer. A running copy had the same timeout after a reconnect.

## Fix

Both timeouts are gone. At its start and after each reconnect, a copy records every member's log end from a status that is newer than that event. A status needs no sync.

- A connected member has to promise until its end is recorded, and for as long as the other two members lack that end.
- If another member may have had an unobserved revert at that time, the other two count as recovering until one of them reaches that end, even if the holder disconnects.

The first record of a later epoch exceeds every recorded end, so neither rule has to expire.

The first version counted unsynced records too, and an independent model tester showed that one stalled disk then stopped a shard after a partition. A status now has the last position that the member has acknowledged.
The rest of its log counts only while another member has restarted or [missed time](resumed-member-hides-unsynced-record.md), or if it runs 0.3. `UnsyncedRecordOfStalledMemberBlocksNoElection` and the script `stalled_disk_blocks_election_after_partition` test that.

Those two cases remain an outage, as `stalled_disk_blocks_election_after_log_restarts` shows. Ignoring the unsynced records would be unsafe, because the old leader can still commit them with an acknowledgement from before a revert.
Trusting the acknowledged end once the stalled member has received the new `Prepare` was rejected without building it: a restart drops the unsynced promise, but can keep the record, which the member could then acknowledge.

`status` used to list three voting members, and to advise waiting for the election. A copy now reports whose promise it requires, and `status` names that member and advises killing it
(`log/status_omits_member_that_blocks_election`). That takes one Protobuf field, which release 0.3 ignores.

| Rejected | Why |
|---|---|
| Require every connected member's promise, without a timeout | One stalled disk would stop a shard after each restart of its copies |
| Compare commit positions | The holder may not know that the last acknowledged write has committed |
| Compare each member's latest status | The primary's own member is often ahead, so the loss of its site would block the failover |

## Witnesses

A [witness](../docs/contributors/log-protocol.md#members-that-come-back) that knew later members also had 1 s to object, and none if it was not among the copy's seeds. It matters only if two disks were restored and a former member has missed a move, which exceeds
the one lost disk that an election by all three tolerates. Waiting without a limit would let any dead log machine stop every shard after a power loss, so a new copy now waits 10 s.
`LostCommit.FirstElectionWaitsForPausedWitness` tests that.

## Tests

`LostCommit.ElectionWaitsForHolderAfterResumedLeases`, `ElectionWaitsForHolderWithStalledDisk` and `ElectionWaitsForHolderThatStopsAfterItsFirstStatus`, each with a deliberate bug, `LogScenario.NewCopiesElectWithoutStalledMemberThatHasNoFurtherRecord`,
and the script `election_ignores_stalled_holder_after_revert`. Two older scenarios turn a new rule off, so that their own deliberate bug still shows.

## Cost

If only one member has the last record at such a moment, and it stalls or stops before the election, the shard waits for it, although that record is usually uncommitted.
After a power loss, a log node that stays down delays the system shard and the shards without a member on it by 10 s each.
