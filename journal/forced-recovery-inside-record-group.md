# A forced recovery hung inside a large write

Found by an independent model tester of the log and forced recovery.

**Symptom.** Two disks were lost while a large write was being logged. `force-recover` printed "saving a replica" without end.

**Cause.** The replicas had an open record group. No snapshot starts inside one, and only a primary, which the recovery was to elect, aborts it.

**Fix.** For a forced recovery, a replica stores its state without the group, if all three members answer and none has its position. No member can then continue the group. Every copy that sees a snapshot
inside its open group discards that group, so the log needs no abort record, which a copy that loads the snapshot could not apply. Otherwise the replica drops the request, and the command fails with advice.

Taking the snapshot while a member is unreachable was rejected. That member could return with the group's commit, which no copy could apply to the snapshot.

**Cost.** In this case the operator must start an empty node for each destroyed one. One field in `TakeSnapshot`, which release 0.3 ignores.

**Test.** `tests/regression/log/forced_recovery_waits_for_open_record_group.py`.
