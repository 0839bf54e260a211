# A forced recovery timed out on a corrupt log

Found by an independent model tester of forced recovery.

**Symptom.** Two members were wiped, one byte of the third log was corrupt, and all data nodes had restarted. Every `force-recover` timed out, and `status` showed the third member as unreachable half of the time.

**Cause.** Each election adopted the whole log and could not read it. Each failed read of a feed also dropped the member's status.

**Fix.** A copy reports a member that fails twice to read its next entry, if no other member has that entry. The command states the loss, and leaves the member out of the required nodes.
The copy then counts as loaded, and is saved as a snapshot. Once another member has that, the election ignores the corrupt log, and its member quarantines it.
Truncating the log on its node was rejected, because that would delete the readable entries after the corrupt one.

**Cost.** One field of the status. If the corruption shows only during the command, it has to be repeated, since the operator has not accepted that loss.

**Tests.** `ForcedRecovery.ContinuesBeforeCorruptEntryOnceReplicaIsSaved` and `KeepsCorruptLogOfRequiredMember`, each with a deliberate bug, and `log/forced_recovery_of_corrupt_log_times_out`.

**Limit.** If the only remaining snapshot is corrupt and the log is trimmed, no copy can load, because the entries before the snapshot are gone. [The command says so](forced-recovery-of-corrupt-snapshot.md).
