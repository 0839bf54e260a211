# An election ignored an unsynced record after a member had resumed from a memory image

**Found by** a model reading of the [rule for a stalled holder](election-outlasts-stalled-holder.md), and reproduced in the simulator. It has not been tried on real processes.

**Symptom.** Log-b1 acknowledged some writes, and resumed from an image that was 3 s old. Log-a1 had received them, but its disk stalled, and the primary paused.
Log-a1 then acknowledged them, and stalled again. New copies elected a log without the writes, with log-b1 and log-c1. The old primary resumed, counted both acknowledgements, and committed them.

**Cause.** A holder's unsynced records count only while another member has restarted. A resumed process has missed time, but has not restarted.

**Status.** It is open. Counting `has_missed_time` as a restart in `ElectionGuard::may_hold_lost_commit` makes the scenario pass, but that change of an election rule has had no independent test.

**Test.** `LogScenario.ElectionAfterResumptionWaitsForUnsyncedRecord` expects the violation.

**A related lead** has only been read: after any revert, an append that reaches the holder later than its last status could commit in the same way.
