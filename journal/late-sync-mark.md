# A late report of a revert stopped a recovered cluster

**Found by** a model tester who traced failures of `test_returning_member_quarantines_lost_writes`. No write was lost.

## Symptom

Log-b1 is reverted while site a is down, and `force-recover` continues from it. When site a returns, every shard has "log-a1 damaged, log-b1 damaged, log-c1 voting" and no primary, with all nodes running.

## Cause

The witness of data-a1 sends its sync mark from before the revert. Log-b1's journal has yet to reach it, so the node marked all its logs as damaged, although the forced recovery had accepted that loss. Log-a1 is obsolete, and counts as damaged too.

## Options

| Option | Outcome |
|---|---|
| The mark has its own log's recovery count, and the node ignores it once that log has a higher one | The tester's trial. After `force-recover --shard`, another shard's mark still damages the recovered logs. A repeated recovery does not raise the count, and an ignored mark no longer protects the logs that were not recovered. |
| The node exempts the logs that its current process has recovered | Rejected by reasoning: a process that resumes from a later memory image would be exempt too. |
| A recovered log keeps voting across the change of incarnation | Not built. The node would ignore the marks of the old incarnation, which may show a second revert. |
| The mark has the time of the node's last forced recovery in any log, and each log compares it with its own | Chosen |

## Fix

A log node reports `last_recovery_time`, the highest time bits among the epochs of the forced recoveries that its logs have followed. A copy keeps it in its mark.
A log whose own recovery has a later time is not damaged by that mark. If no other log exists, the node ignores the mark, and the copy replaces it, so that it hides no later revert.

Safety depends on no clock. If a recovery precedes the mark, the mark's value is at least that recovery's, whatever the clocks showed. A wrong clock can only bring the old outage back.

Both fields are optional Protobuf fields, which release 0.5 ignores in messages and in the witness. A mark without one exempts no log.
The other half of the tester's fix, the highest mark of all records, is in [forced-recovery-races.md](forced-recovery-races.md). It now skips a mark from before a later recovery.

## What remains

If the node has a log that was not recovered, it takes a new incarnation. Its recovered logs then continue as after a reboot: through a sole source, or once the third member is back.

## Tests

The simulator's `LateSyncMark` has four scenarios with three deliberate bugs, one of them with a shard that is not recovered. `reverted_members.pml` has a forced recovery at any time, with two deliberate bugs.
`MarkFromBeforeForcedRecoveryReplacesNoLaterOne` checks the witness, and the script is `late_revert_report_stops_recovered_cluster`.
