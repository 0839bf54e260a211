# An election ignored an unsynced record after a member had resumed from a memory image

**Found by** a model reading of the [rule for a stalled holder](election-outlasts-stalled-holder.md), and reproduced in the simulator. It has not been tried on real processes.

**Symptom.** Log-b1 acknowledged some writes, and resumed from an image that was 3 s old. Log-a1 had received them, but its disk stalled, and the primary paused.
Log-a1 then acknowledged them, and stalled again. New copies elected a log without the writes, with log-b1 and log-c1. The old primary resumed, counted both acknowledgements, and committed them.

**Cause.** A holder's unsynced records count only while another member has restarted. A resumed process has missed time, but has not restarted.

**Fix.** A member that has missed time counts as restarted.

**Test.** `Suspension.ElectionAfterResumptionWaitsForUnsyncedRecord`, with a deliberate bug.

**Cost.** A shard also waits for a stalled member that alone has the last record while another member has missed time.

**A related lead** has only been read: after any revert, an append that reaches the holder later than its last status could commit in the same way.
